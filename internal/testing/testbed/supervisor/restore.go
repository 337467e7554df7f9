package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// replaceDatabase gives the instance a copy of its database or none, and for a single copy then does
// what docs/recovery.md asks of an operator.
func (m *member) replaceDatabase(ctx context.Context, event *scenario.Event) error {
	if err := m.superviseUntil(ctx, max(event.Start-event.SnapshotAge, 0)); err != nil {
		return err
	}
	loss := checker.Loss{Instance: m.name}
	if event.Kind == scenario.OldSnapshot {
		loss.From = base.NewWallTime(time.Now())
	}
	if m.service.IsReplicated() && event.Kind == scenario.OldSnapshot && m.process != nil {
		// A replica that has crashed refuses a backup until it has caught up.
		m.waitForStart(ctx)
	}
	if err := m.swapDatabaseFile(ctx, event); err != nil {
		return err
	}
	if err := m.launchAfter(ctx, event); err != nil || event.Kind == scenario.MovedDatabase || m.service.IsReplicated() {
		return err
	}
	// A partition can hide the loss until the load ends.
	ctx, cancel := context.WithDeadline(ctx, m.StartAt.Add(m.Plan.Duration+processTimeout))
	defer cancel()
	hasStarted, err := m.waitForFence(ctx)
	if err != nil {
		return err
	}
	loss.FencedAt = base.NewWallTime(time.Now())
	if err := m.recoverInstance(ctx); err != nil {
		return err
	}
	loss.To, loss.Undetected = base.NewWallTime(time.Now()), hasStarted && event.InPlace
	m.runLocked(func() { m.ledger.Losses = append(m.ledger.Losses, loss) })
	return m.launchProcess()
}

// waitForFence leaves the instance stopped, and reports whether it served on the wrong database. It restarts
// a process that ends by a later fault of its own before a peer has objected.
func (m *member) waitForFence(ctx context.Context) (hasStarted bool, err error) {
	for {
		hasStarted = m.waitForStart(ctx) || hasStarted
		var isFenced bool
		m.waitForExit(ctx, func(status int, last *instance.Sample) bool {
			isFenced = last.StopCode == base.CodeFenced
			return isFenced || exitsByFault(status, last)
		})
		if isFenced {
			return hasStarted, nil
		}
		if ctx.Err() != nil || m.unexpectedExitCount >= maxUnexpectedExits {
			return hasStarted, fmt.Errorf("the instance lost commits but was not fenced; see %s", m.getLogPath())
		}
		if err := m.launchProcess(); err != nil {
			return hasStarted, err
		}
	}
}

// swapDatabaseFile leaves the instance stopped.
func (m *member) swapDatabaseFile(ctx context.Context, event *scenario.Event) (err error) {
	path, backupPath := m.manifest.Layout.DatabaseFile(m.name), m.manifest.Layout.InstanceFile(m.name, "backup.db")
	var keptRowCount int64
	if event.Kind != scenario.OldSnapshot {
		m.killProcess()
	}
	if event.Kind == scenario.MovedDatabase && m.service.IsReplicated() {
		// The database of a killed replica is complete only together with its log.
		copyDirectory := m.manifest.Layout.InstanceFile(m.name, "moved")
		return errors.Join(m.copyDisk(copyDirectory), m.deleteDisk(), m.restoreDisk(copyDirectory))
	}
	if event.Kind != scenario.EmptyDisk {
		if keptRowCount, err = backUpDatabase(ctx, path, backupPath); err != nil {
			return err
		}
	}
	if event.Kind == scenario.OldSnapshot {
		// The backup gets its full age even if earlier events have delayed it.
		if err := m.superviseUntil(ctx, time.Since(m.StartAt)+event.SnapshotAge); err != nil {
			return err
		}
		m.killProcess()
	}
	err = errors.Join(m.recordLostRows(ctx, path, keptRowCount), os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm"))
	switch {
	case err != nil:
		return err
	case event.Kind == scenario.EmptyDisk:
		return os.Remove(path)
	case event.InPlace:
		return errors.Join(copyFile(backupPath, path), os.Remove(backupPath))
	default:
		return os.Rename(backupPath, path)
	}
}

func backUpDatabase(ctx context.Context, path, backupPath string) (rowCount int64, err error) {
	reader, err := database.OpenReader(path)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(reader.Backup(ctx, backupPath), reader.Close()); err != nil {
		return 0, err
	}
	err = instance.QueryDatabase(ctx, backupPath, func(snapshot *database.Tx) (err error) {
		rowCount, err = workload.CountRows(ctx, snapshot)
		return err
	})
	return rowCount, err
}

func (m *member) recordLostRows(ctx context.Context, path string, keptRowCount int64) error {
	if m.service.IsReplicated() {
		return nil // The rows have to be in the final database.
	}
	observations, err := checker.OpenLog(m.manifest.GetObservationsPath(m.name, time.Now()))
	if err != nil {
		return err
	}
	return errors.Join(instance.QueryDatabase(ctx, path, func(snapshot *database.Tx) error {
		return workload.ReadLostRows(ctx, snapshot, keptRowCount, observations)
	}), observations.Close())
}

// recoverInstance repeats the recovery until one has reached every peer.
func (m *member) recoverInstance(ctx context.Context) error {
	config, err := m.manifest.BuildConfig(m.name)
	if err != nil {
		return err
	}
	for {
		m.runLocked(func() { m.ledger.RecoverCommands++ })
		result, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{})
		if err != nil && callkernel.GetCode(err) != callkernel.CodeUnaccounted { // The checker finds every lost effect.
			return err
		}
		m.printLine("recovery of %s: %d calls recovered, %d calls and %d effects lost, %d in doubt, %d peers unreachable", m.name,
			len(result.Recovered), len(result.LostCalls), len(result.LostEffects), len(result.InDoubt), len(result.UnreachablePeers))
		if len(result.UnreachablePeers) == 0 {
			return nil
		}
	}
}
