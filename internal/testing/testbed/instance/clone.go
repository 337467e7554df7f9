package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const cloneTransactionInterval = 10 * time.Millisecond

// Clone describes a second process of a node, on a copy of its files. It is not in the directory, so it can only
// dial out.
type Clone struct {
	// DatabasePath replaces Config.Path.
	DatabasePath     string
	UnreachablePeers []string
	Duration         time.Duration
}

// applyTo changes the node's config, and returns the clone's only faults.
func (c *Clone) applyTo(config *callkernel.Config) []*scenario.Event {
	config.Path, config.ListenAddress = c.DatabasePath, "127.0.0.1:0"
	if len(c.UnreachablePeers) == 0 {
		return nil
	}
	return []*scenario.Event{{Fault: scenario.Fault{Kind: scenario.Partition, Peers: c.UnreachablePeers}, End: math.MaxInt64}}
}

// runUnreplicatedClone tries to commit transactions until the clone is fenced or its Duration has passed, and then
// writes its mode to output. A transaction that commits is an error.
//
// The clone of a replicated node is an ordinary node instead. The checker requires whatever it confirms to be in the
// final history.
func (n *node) runUnreplicatedClone(ctx context.Context, output io.Writer) error {
	kernel, err := callkernel.Open(base.WithEnvironment(ctx, base.Environment{
		WrapNetwork: func(inner base.Network) base.Network { return n.partitions.Wrap(inner, &n.clock) },
	}), n.config)
	if err == nil {
		commitErr := n.checkNothingCommits(ctx, kernel)
		if err = kernel.Shutdown(context.WithoutCancel(ctx)); commitErr != nil {
			return commitErr
		}
	}
	mode := base.ModeQuarantined
	if errors.Is(err, callkernel.ErrFenced) {
		mode = base.ModeFenced
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprint(output, mode)
	return err
}

// checkNothingCommits leaves a failure of the kernel to Shutdown, which returns it.
func (n *node) checkNothingCommits(ctx context.Context, kernel *callkernel.Kernel) error {
	if err := kernel.Start(ctx); err != nil && kernel.Err() == nil {
		return err
	}
	for deadline := time.Now().Add(n.launch.Clone.Duration); time.Now().Before(deadline) && kernel.Err() == nil && ctx.Err() == nil; {
		if kernel.Update(ctx, func(context.Context, *callkernel.Tx) error { return nil }) == nil {
			return fmt.Errorf("G8 is violated: a clone of %s committed a transaction beside its original", n.Name)
		}
		process.Sleep(ctx, cloneTransactionInterval)
	}
	return ctx.Err()
}
