package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// CloneCommand is the subcommand that must decode its argument as an instance.Launch and run it.
const CloneCommand = "clone"

func (m *member) runClone(ctx context.Context, event *scenario.Event, directory string) (err error) {
	if err := m.waitForOffset(ctx, max(event.Start-event.SnapshotAge, 0)); err != nil {
		return err
	}
	original := m.manifest.Layout.DatabaseFile(m.name)
	clone := instance.Clone{DatabasePath: filepath.Join(directory, filepath.Base(original)), Duration: event.End - event.Start}
	if len(event.Peers) > 0 {
		clone.UnreachablePeers = m.Plan.SelectNodes(event.Peers)
	}
	if err = os.MkdirAll(directory, 0o700); err == nil && m.service.IsReplicated() {
		err = m.copyDisk(directory)
	} else if err == nil {
		_, err = backUpDatabase(ctx, original, clone.DatabasePath)
	}
	if err != nil {
		return err
	}
	process.Sleep(ctx, event.SnapshotAge)
	launch := instance.Launch{HistoryDirectory: m.HistoryDirectory, Name: m.name, Time: time.Now(), Clone: &clone}
	m.runLocked(func() { launch.SchemaVersion = m.schemaVersion })
	argument, err := json.Marshal(launch)
	if err != nil {
		return err
	}
	var output strings.Builder
	logPath := m.manifest.GetPath(m.name, "clone-stderr.log")
	spec := process.Spec{Args: []string{CloneCommand, string(argument)}, Host: m.name + ".clone", Stdout: &output}
	child, err := m.processes.StartWithLog(spec, logPath)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, child.Kill)()
	if m.service.IsReplicated() {
		// The clone may wait, serve or be refused. The history shows whether it broke a guarantee.
		defer time.AfterFunc(clone.Duration, child.Kill).Stop()
		m.printLine("the clone of %s has ended: %v", m.name, child.Wait())
		return ctx.Err()
	}
	if err := child.Wait(); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w; see %s", err, logPath))
	}
	m.printLine("the clone of %s committed nothing and ended %s", m.name, &output)
	return nil
}
