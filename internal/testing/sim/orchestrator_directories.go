package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func (o *orchestrator) canRemoveInstance() bool { return o.findShardlessNode() != nil }

// findShardlessNode returns a listed node whose instance has no shards, or nil.
func (o *orchestrator) findShardlessNode() *machine {
	nodes := o.listNodes()
	if index := slices.IndexFunc(nodes, func(m *machine) bool { return m.OwnsNoShards }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// fetchInstanceStats asks the kernel that runs the instance name.
func (f *fleet) fetchInstanceStats(name string) (callkernel.Stats, error) {
	running := f.findActivation(name)
	if running == nil {
		return callkernel.Stats{}, fmt.Errorf("no node runs %s", name)
	}
	return running.kernel.GetStats(running.ctx)
}

// checkDuringFailover stops m, whose instances then run on nodes with the earlier directory. It applies check to the instance name
// until m is back.
func (o *orchestrator) checkDuringFailover(m *machine, name string, check func(callkernel.Stats) error) error {
	o.stopForRestart(m)
	defer m.Start()
	for end := o.Elapsed() + o.drawOffset(8*time.Second); o.Elapsed() < end && o.Controller().IsAlive(); o.Sleep(monitorInterval) {
		if stats, err := o.fetchInstanceStats(name); err == nil && check(stats) != nil {
			return fmt.Errorf("after the stop of %s: %w", m.Name, check(stats))
		}
	}
	return nil
}

// finishDirectoryRollout reloads the directory everywhere, and waits until each instance owns the shards that it lists.
func (o *orchestrator) finishDirectoryRollout() error {
	o.reloadDirectories()
	return o.WaitUntil(repairTimeout, func() error {
		for _, entry := range o.Directory() {
			if stats, err := o.fetchInstanceStats(entry.Name); err != nil {
				return fmt.Errorf("liveness: %w", err)
			} else if stats.OwnedShards != entry.Shards {
				return fmt.Errorf("liveness: %s owns shards %q instead of %q: %s", entry.Name, stats.OwnedShards, entry.Shards, stats.ShardHandoff)
			}
		}
		return nil
	})
}

// removeInstance drains and removes an instance as the manual says, and stops the first node that has the new directory.
// The final check has only the rows from the end of the drain, so it also finds a call that the instance runs later.
func (o *orchestrator) removeInstance() error {
	leaving := o.findShardlessNode()
	o.instanceNames = slices.DeleteFunc(o.instanceNames, func(name string) bool { return name == leaving.Name })
	if err := o.WaitUntil(livenessTimeout, func() error { return o.drainInstance(leaving.Name) }); err != nil {
		return fmt.Errorf("liveness: %w", err)
	}
	o.monitor.instances = slices.DeleteFunc(slices.Clone(o.monitor.instances), func(i *monitoredInstance) bool { return i.name == leaving.Name })
	leaving.isInDNS = false
	peer := o.drawNode()
	entries := slices.DeleteFunc(o.Directory(), func(entry callkernel.Instance) bool { return entry.Name == leaving.Name })
	o.PublishDirectory(entries)
	o.reloadDirectory(peer)
	o.Sleep(o.drawOffset(3 * time.Second))
	if err := cmp.Or(o.scheduleCalls(4*time.Second), o.checkDuringFailover(peer, leaving.Name, func(stats callkernel.Stats) error {
		if !stats.Draining {
			return fmt.Errorf("the completed drain of %s has been undone", leaving.Name)
		}
		return nil
	})); err != nil {
		return err
	}
	err := cmp.Or(o.finishDirectoryRollout(), o.waitForTasks())
	o.reloadDirectory(leaving)
	_ = o.stopNode(leaving) // Its disk stays.
	return err
}

// drainInstance adds the rows of the instance name to removedRows if its drain ends within a minute.
func (f *fleet) drainInstance(name string) error {
	running := f.findActivation(name)
	if running == nil || running.app.GetCounters().ActiveTasks > 0 {
		return fmt.Errorf("%s does not run, or has clients", name)
	}
	ctx, cancel := running.process.WithTimeout(running.ctx, time.Minute)
	defer cancel()
	if err := f.runDrain(ctx, running.kernel); err != nil {
		return fmt.Errorf("drain %s: %w", name, err)
	}
	var rows checker.History
	if err := running.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return workload.ReadRows(ctx, tx, &rows) }); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if err := f.publishRemoval(ctx, running.kernel); err != nil {
		return err
	}
	f.removedRows = append(f.removedRows, rows...)
	return nil
}
