package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const cloneTransactionInterval = 10 * time.Millisecond

// Clone describes a second process of an instance, on a copy of its database. It is not in the directory,
// so it can only dial out.
type Clone struct {
	HistoryDirectory string
	Name             string
	DatabasePath     string
	UnreachablePeers []string
	Duration         time.Duration
}

// Run tries to commit transactions until the clone is fenced or Duration has passed, and then writes its mode
// to output. A transaction that commits is an error.
func (c Clone) Run(ctx context.Context, output io.Writer) error {
	kernel, err := c.openKernel(ctx)
	if err == nil {
		commitErr := c.checkNothingCommits(ctx, kernel)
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

func (c Clone) openKernel(ctx context.Context) (*callkernel.Kernel, error) {
	manifest, err := ReadManifest(c.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	config, err := manifest.BuildConfig(c.Name)
	if err != nil {
		return nil, err
	}
	config.Path, config.ListenAddress = c.DatabasePath, "127.0.0.1:0"
	faults := netfault.New(netfault.Options{})
	for _, peer := range c.UnreachablePeers {
		faults.SetPartitioned(peer, netfault.Outbound, true)
	}
	return callkernel.Open(base.WithEnvironment(ctx, base.Environment{
		WrapNetwork: func(inner base.Network) base.Network { return faults.Wrap(inner, base.NewSystemScheduler()) },
	}), config)
}

// checkNothingCommits leaves a failure of the kernel to Shutdown, which returns it.
func (c Clone) checkNothingCommits(ctx context.Context, kernel *callkernel.Kernel) error {
	if err := kernel.Start(ctx); err != nil && kernel.Err() == nil {
		return err
	}
	for deadline := time.Now().Add(c.Duration); time.Now().Before(deadline) && kernel.Err() == nil && ctx.Err() == nil; {
		if kernel.Update(ctx, func(context.Context, *callkernel.Tx) error { return nil }) == nil {
			return fmt.Errorf("G8 is violated: a clone of %s committed a transaction beside its original", c.Name)
		}
		process.Sleep(ctx, cloneTransactionInterval)
	}
	return ctx.Err()
}
