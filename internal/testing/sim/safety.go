package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// checkHistory checks the observations so far against the rows of every database at this instant.
// Unless options.InProgress is set, an unfinished call is an error too. databaseChecks apply to the
// databases of the enabled instances.
func (s *simulation) checkHistory(options checker.Options, databaseChecks ...func(database.Querier) error) error {
	judge := checker.New("")
	defer judge.Close()
	var rows checker.History
	options.Losses = s.losses
	for _, inspected := range s.nodes {
		s.ReportProgress()
		if slices.Contains(inspected.releases, workload.ReleaseChangedRequestType) {
			options.HasUndecodableRequests = true
		}
		if inspected.Clock.WasStepped() {
			options.SteppedClocks = append(options.SteppedClocks, inspected.Name)
		}
		if err := inspected.inspectDatabase(func(db *database.DB) error {
			err := s.readRows(db, &rows)
			for _, check := range databaseChecks {
				if err == nil && inspected.IsEnabled() {
					err = check(db)
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	s.history.Replay(judge)
	rows.Replay(judge)
	summary, err := judge.Check(options)
	if err != nil {
		return err
	}
	s.report = checker.Merge(summary)
	if options.InProgress && s.report.ViolationCount == 0 {
		return nil
	}
	return cmp.Or(s.report.Err(), s.checkResultHookAtomicity(rows))
}

// checkResultHookAtomicity checks that no client saw a final state before the OnResult hook of its
// call had run. It compares times, which only a simulation can rely on.
func (s *simulation) checkResultHookAtomicity(rows checker.History) error {
	wasRecovered := map[string]bool{} // A recovery finishes calls, and leaves their hooks to the next start.
	for _, loss := range s.losses {
		wasRecovered[loss.Instance] = true
	}
	hookTimes := map[base.CallID]base.WallTime{}
	for _, row := range rows {
		if row.Kind == checker.KindResultRow && !row.HasFlag(checker.FlagHookFails) && !wasRecovered[row.Instance] {
			hookTimes[row.CallID] = row.Time
		}
	}
	firstEventTimes := map[base.CallID]base.WallTime{}
	for _, event := range slices.Concat(rows, s.history) {
		if first, isKnown := firstEventTimes[event.CallID]; !isKnown || event.Time < first {
			firstEventTimes[event.CallID] = event.Time
		}
	}
	for _, event := range s.history {
		if event.Kind == checker.KindStatus && event.State.IsFinal() && event.Time < hookTimes[event.CallID] &&
			!s.hasWrittenCrashMarker(event.Instance, firstEventTimes[event.CallID], event.Time) {
			return fmt.Errorf("call %s was seen %s before its OnResult hook ran", event.CallID, event.State)
		}
	}
	return nil
}

// hasWrittenCrashMarker reports whether a process of instance that ran between start and end has written a crash marker.
// Such a process runs a hook only after the commit of its marker, which also commits the call's final state.
func (s *simulation) hasWrittenCrashMarker(instance string, start, end base.WallTime) bool {
	return slices.ContainsFunc(s.lifetimes, func(lifetime *processLifetime) bool {
		process := lifetime.process
		overlaps := lifetime.start <= end && (process.IsAlive() || lifetime.end >= start)
		return process.Name() == instance && overlaps && process.HasCountedEvent("suspect_marked")
	})
}

// processLifetime is the true time for which a process has run.
type processLifetime struct {
	process    *cluster.Process
	start, end base.WallTime
}

func (s *simulation) trackLifetime(process *cluster.Process) {
	lifetime := &processLifetime{process: process, start: s.Controller().Now().Wall}
	process.OnKill(func() { lifetime.end = s.Controller().Now().Wall })
	s.lifetimes = append(s.lifetimes, lifetime)
}

func (s *simulation) readRows(db *database.DB, recorder checker.Recorder) error {
	ctx := s.Controller().Context()
	return db.View(ctx, func(tx *database.Tx) error { return workload.ReadRows(ctx, tx, recorder) })
}

// inspectDatabase passes a copy of the node's database to inspect.
func (n *node) inspectDatabase(inspect func(*database.DB) error) error {
	files := n.Disk.TakeSnapshot()
	inspectFiles := func() error { return n.Cluster.InspectSnapshot(files, inspect) }
	if n.isReplicated {
		inspectFiles = func() error { return n.Cluster.InspectReplica(files, cluster.DatabasePath, inspect) }
	}
	if err := inspectFiles(); err != nil {
		return fmt.Errorf("database of %s: %w", n.Name, err)
	}
	return nil
}

func checkIntegrity(db database.Querier) error {
	return db.Query("PRAGMA integrity_check", func(row database.Row) error {
		if verdict := row.Text(0); verdict != "ok" {
			return fmt.Errorf("integrity check: %v", verdict)
		}
		return nil
	})
}
