package instance

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// getMembership returns the offsets between which an instance with these events belongs to its service.
func getMembership(events []*scenario.Event) (joinsAt, leavesAt time.Duration) {
	leavesAt = math.MaxInt64
	for _, event := range events {
		switch event.Kind {
		case scenario.Add:
			joinsAt = event.End
		case scenario.Drain:
			leavesAt = event.Start
		}
	}
	return joinsAt, leavesAt
}

// updateDirectory hides the other nodes that have not been added by offset or have been removed. While the load has
// not started, it lists the nodes of add faults, as a directory does that is distributed ahead of a deployment.
func (n *node) updateDirectory(offset time.Duration) error {
	unlisted := n.manifest.ListUnlistedNodes(offset)
	members := slices.DeleteFunc(slices.Clone(n.allNodes), func(member callkernel.Instance) bool {
		return member.Name != n.Name && slices.Contains(unlisted, member.Name) &&
			(offset >= 0 || !hasEvent(n.manifest.ListEvents(member.Name), scenario.Add))
	})
	if slices.Equal(members, n.config.Directory.ListInstances()) {
		return nil
	}
	return n.config.Directory.Replace(members...)
}

func (a *activation) drainKernel(ctx context.Context) error {
	for {
		// A client that is still at work can make a call after Drain has returned.
		wasIdle := a.countClients() == 0
		err := a.kernel.Drain(ctx)
		if errors.Is(err, base.ErrFailedCalls) {
			err = a.kernel.DrainAndAbandonFailedCalls(ctx)
		}
		if err != nil {
			return err
		}
		if wasIdle {
			return errDrained
		}
	}
}
