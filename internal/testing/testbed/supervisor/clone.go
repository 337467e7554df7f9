package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// CloneCommand is the subcommand that must decode its argument as an instance.Clone and run it.
const CloneCommand = "clone"

// runClones runs the instance's clones in turn, while followTimeline keeps the original running.
func (m *member) runClones(ctx context.Context) error {
	for index, event := range m.events {
		if event.Kind != scenario.Clone {
			continue
		}
		if err := m.runClone(ctx, event, m.manifest.Layout.InstanceFile(m.name, fmt.Sprintf("clone-%d.db", index))); err != nil {
			return m.wrapFaultError(event, err)
		}
	}
	m.runLocked(func() { m.haveClonesEnded = true })
	return nil
}

func (m *member) runClone(ctx context.Context, event *scenario.Event, path string) error {
	if err := m.waitForOffset(ctx, max(event.Start-event.SnapshotAge, 0)); err != nil {
		return err
	}
	if _, err := backUpDatabase(ctx, m.manifest.Layout.DatabaseFile(m.name), path); err != nil {
		return err
	}
	process.Sleep(ctx, event.SnapshotAge)
	clone := instance.Clone{HistoryDirectory: m.HistoryDirectory, Name: m.name, DatabasePath: path, Duration: event.End - event.Start}
	if len(event.Peers) > 0 {
		clone.UnreachablePeers = m.Plan.SelectInstances(event.Peers)
	}
	argument, err := json.Marshal(clone)
	if err != nil {
		return err
	}
	var mode, log strings.Builder
	child, err := m.processes.Start(process.Spec{Args: []string{CloneCommand, string(argument)}, Stdout: &mode, Stderr: &log})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, child.Kill)()
	if err := child.Wait(); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w\n%s", err, &log))
	}
	m.printLine("the clone of %s committed nothing and ended %s", m.name, &mode)
	return nil
}
