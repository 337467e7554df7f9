package node

import (
	"context"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ConfirmInstance declares that the single copy of instance, which this node runs, was not rolled back. It waits until that is active.
func (n *Node) ConfirmInstance(ctx context.Context, instance string) error {
	var refusal error
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		known := n.instances[instance]
		switch {
		case !n.statuses[instance].HasData && !n.statuses[instance].IsOpening && (known == nil || known.engine == nil):
			refusal = base.Errorf(base.CodeInvalidArgument, "node %s has no replica of instance %q", n.options.Self.Name, instance)
		case known != nil && known.engine == nil && known.wasFenced():
			refusal = known.problem
		case known != nil && known.engine != nil && known.engine.IsUnconfirmed():
			known.engine.DeclareFirstStart()
		}
		return refusal != nil || n.findConfirmedInstances()[instance]
	})
	if err != nil {
		return fmt.Errorf("confirm instance %s: %w%s", instance, err, n.describeProblem())
	}
	return refusal
}
