package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/system"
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
	swapFiles := m.swapSingleCopy
	if m.service.IsReplicated() {
		swapFiles = m.swapDatabaseFile
	}
	if err := swapFiles(ctx, event); err != nil {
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

// swapDatabaseFile gives a replicated instance a copy of its database or none, and leaves it stopped.
func (m *member) swapDatabaseFile(ctx context.Context, event *scenario.Event) error {
	path, backupPath := m.manifest.Layout.DatabaseFile(m.name), m.manifest.Layout.InstanceFile(m.name, "backup.db")
	if event.Kind == scenario.OldSnapshot {
		if _, err := backUpDatabase(ctx, path, backupPath); err != nil {
			return err
		}
	}
	if err := m.killAfterSnapshotAge(ctx, event); err != nil {
		return err
	}
	if event.Kind == scenario.MovedDatabase {
		// The database of a killed replica is complete only together with its log.
		copyDirectory := m.manifest.Layout.InstanceFile(m.name, "moved")
		return errors.Join(m.copyDisk(copyDirectory), m.deleteDisk(), m.restoreDisk(copyDirectory))
	}
	switch err := errors.Join(os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm")); {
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

// killAfterSnapshotAge gives a backup its full age even if earlier events have delayed it.
func (m *member) killAfterSnapshotAge(ctx context.Context, event *scenario.Event) (err error) {
	if event.Kind == scenario.OldSnapshot {
		err = m.superviseUntil(ctx, time.Since(m.StartAt)+event.SnapshotAge)
	}
	m.killProcess()
	return err
}

// swapSingleCopy is swapDatabaseFile for a single copy, whose log would repair its database. So it rolls the whole disk back in
// place, or leaves only a backup on it, or the empty file that stands for a missing backup.
func (m *member) swapSingleCopy(ctx context.Context, event *scenario.Event) (err error) {
	layout := m.manifest.Layout
	path, backupPath, snapshotDirectory := layout.DatabaseFile(m.name), layout.InstanceFile(m.name, "backup.db"), layout.InstanceFile(m.name, "snapshot")
	var keptRowCount int64
	switch {
	case event.Kind == scenario.EmptyDisk:
		err = os.WriteFile(backupPath, nil, 0o600)
	case event.InPlace:
		if err = m.copyDisk(snapshotDirectory); err == nil {
			keptRowCount, err = countSnapshotRows(ctx, snapshotDirectory, filepath.Base(path))
		}
	case event.Kind == scenario.OldSnapshot:
		keptRowCount, err = backUpDatabase(ctx, path, backupPath)
	}
	if err := cmp.Or(err, m.killAfterSnapshotAge(ctx, event), replayLog(ctx, path)); err != nil {
		return err
	}
	if event.Kind == scenario.MovedDatabase {
		_, err = backUpDatabase(ctx, path, backupPath)
	} else {
		err = m.recordLostRows(ctx, path, keptRowCount)
	}
	switch {
	case err != nil:
		return err
	case event.InPlace:
		return m.restoreDisk(snapshotDirectory)
	}
	return errors.Join(m.deleteDisk(), os.Rename(backupPath, path))
}

// replayLog gives the database of a stopped single copy at path all its commits. One that has not started since a restore has no log.
func replayLog(ctx context.Context, path string) error {
	err := replication.ReplayLog(system.GetEnvironment(ctx), path+".replicas", "", path)
	if !errors.Is(err, replication.ErrNotSoleVoter) && !errors.Is(err, replication.ErrNotInLog) {
		return err
	}
	return nil
}

// countSnapshotRows counts the rows of the database called name in a disk snapshot, which it leaves unchanged.
func countSnapshotRows(ctx context.Context, snapshotDirectory, name string) (rowCount int64, err error) {
	scratchDirectory := snapshotDirectory + "-replayed"
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	path := filepath.Join(scratchDirectory, name)
	if err := cmp.Or(os.CopyFS(scratchDirectory, os.DirFS(snapshotDirectory)), replayLog(ctx, path)); err != nil {
		return 0, err
	}
	return countRows(ctx, path)
}

func backUpDatabase(ctx context.Context, path, backupPath string) (rowCount int64, err error) {
	reader, err := database.OpenReader(path)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(reader.Backup(ctx, backupPath), reader.Close()); err != nil {
		return 0, err
	}
	return countRows(ctx, backupPath)
}

func countRows(ctx context.Context, path string) (rowCount int64, err error) {
	err = instance.QueryDatabase(ctx, path, func(snapshot *database.Tx) (err error) {
		rowCount, err = workload.CountRows(ctx, snapshot)
		return err
	})
	return rowCount, err
}

func (m *member) recordLostRows(ctx context.Context, path string, keptRowCount int64) error {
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
		if errors.Is(err, base.ErrNoPeerAnswered) {
			continue
		}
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
