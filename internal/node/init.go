package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// InitService forms the instances of a service that has a DNS name, unless they exist, and waits for that.
func (n *Node) InitService(ctx context.Context) error {
	if n.getService().DNS == "" {
		return base.Errorf(base.CodeInvalidArgument, `service %q has no "dns" name, so it needs no initialization`, n.options.Self.Service)
	}
	n.update(func() { n.initCount++ })
	defer n.update(func() { n.initCount-- })
	var refusal error
	if err := n.waitUntil(ctx, &n.waiters, func() bool {
		if witness := n.findWitness(); witness != "" && !n.isFormed() {
			refusal = base.Errorf(base.CodeFenced, "%s", n.explainWitness(witness))
		}
		return refusal != nil || n.isFormed()
	}); err != nil {
		return fmt.Errorf("%w%s", err, n.describeProblem())
	}
	return refusal
}

// InitService is Node.InitService for a process that is not a node of the service. It holds no files, and DNS does not
// list it, so the nodes only read its request.
func InitService(ctx context.Context, options Options) error {
	options.IsObserver = true
	n := newNode(options)
	err := n.start(false)
	if err == nil {
		err = n.InitService(ctx)
	}
	return errors.Join(err, n.close())
}
