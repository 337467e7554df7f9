package instance

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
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

// updateDirectory hides the other nodes that have not been added by offset or have been removed.
func (n *node) updateDirectory(offset time.Duration) error {
	unlisted := n.manifest.ListUnlistedNodes(offset)
	members := slices.DeleteFunc(slices.Clone(n.allNodes), func(member callkernel.Instance) bool {
		return member.Name != n.Name && slices.Contains(unlisted, member.Name)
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
		// A scenario can drain the owner of the schedules, of which the workload has none.
		if err := a.kernel.ForceDrain(ctx); err != nil {
			return err
		}
		if wasIdle {
			return errDrained
		}
	}
}
