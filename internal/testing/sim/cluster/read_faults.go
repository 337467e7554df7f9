package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// selectRecordsSummary reads every page of the table that each commit changes.
const selectRecordsSummary = "SELECT count(*) || ' ' || total(id) || ' ' || total(length(hex(body))) FROM callkernel_records"

// listServingKernels returns the started kernels of the instance's process, which may be a node.
func (i *Instance) listServingKernels() []*callkernel.Kernel {
	switch {
	case i.CheckServing() == nil:
		return []*callkernel.Kernel{i.Process.Kernel}
	case i.CheckNodeOpen() == nil:
		return i.Process.Node.ListKernels()
	}
	return nil
}

// injectReadFault spoils one read of a serving kernel, and leaves the disk's content intact.
func injectReadFault(instance *Instance, fault disk.ReadFault) func() {
	if len(instance.listServingKernels()) == 0 {
		return nil
	}
	repair := func() { instance.Disk.NextReadFault = disk.NoReadFault }
	instance.Disk.NextReadFault = fault
	instance.Process.OnKill(repair)
	return repair
}

// injectLongView holds a snapshot while the writer commits and checkpoints. It must then show what another View
// has read at its start.
func injectLongView(instance *Instance) func() {
	kernels := instance.listServingKernels()
	if len(kernels) == 0 {
		return nil
	}
	process, kernel := instance.Process, kernels[0]
	held, release := context.WithCancel(process.Context())
	readSummary := func(ctx context.Context, tx *callkernel.Tx, summary *string) error {
		return tx.QueryRowContext(ctx, selectRecordsSummary).Scan(summary)
	}
	process.Go(func() {
		var expected, actual string
		var startedAt time.Duration
		err := kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			startedAt = instance.Cluster.Elapsed()
			eventCount := instance.Cluster.EventCount()
			err := kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return readSummary(ctx, tx, &expected) })
			if err != nil || instance.Cluster.EventCount() != eventCount { // The inner View has waited, and so is later.
				expected = ""
				return err
			}
			instance.Cluster.WaitClosed(held.Done())
			return readSummary(ctx, tx, &actual)
		})
		switch { // Any other fault can fail a View.
		case err != nil || expected == "":
		case actual != expected:
			instance.Cluster.Fail(fmt.Errorf("a View of %s from %s read %q, expected %q", instance.Name, startedAt, actual, expected))
		default:
			instance.Cluster.Counters["long_view_compared"]++
		}
	})
	return release
}
