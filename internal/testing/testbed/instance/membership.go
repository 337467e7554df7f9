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

// applyMembership hides the instances that have not been added yet, and returns errDrained once this
// instance has left.
func (i *instance) applyMembership(ctx context.Context, offset time.Duration) error {
	if _, leavesAt := getMembership(i.events); offset >= leavesAt {
		return i.drainKernel(ctx)
	}
	members := slices.Clone(i.allInstances)
	for _, event := range i.manifest.Events {
		if event.Kind == scenario.Add && offset < event.End {
			members = slices.DeleteFunc(members, func(member callkernel.Instance) bool { return slices.Contains(event.Instances, member.Name) })
		}
	}
	if len(members) == len(i.directory.ListInstances()) {
		return nil
	}
	return i.directory.Replace(members...)
}

func (i *instance) drainKernel(ctx context.Context) error {
	for {
		// A client that is still at work can make a call after Drain has returned.
		wasIdle := i.countClients() == 0
		if err := i.kernel.Drain(ctx); err != nil {
			return err
		}
		if wasIdle {
			return errDrained
		}
	}
}
