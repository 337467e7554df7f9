package sim

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/checker"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/workload"
)

// checkHistory checks the observations so far against the rows of every database at this instant.
// Unless options.InProgress is set, an unfinished call is an error too. databaseChecks apply to the
// databases of the enabled instances.
func (s *simulation) checkHistory(options checker.Options, databaseChecks ...func(database.Querier) error) error {
	judge := checker.New("")
	defer judge.Close()
	s.history.Replay(judge)
	options.Losses = s.losses
	for _, inspected := range s.nodes {
		if inspected.Clock.WasStepped() {
			options.SteppedClocks = append(options.SteppedClocks, inspected.Name)
		}
		if err := inspected.inspectDatabase(func(db *database.DB) error {
			err := s.readRows(db, judge)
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
	summary, err := judge.Check(options)
	if err != nil {
		return err
	}
	if s.report = checker.Merge(summary); options.InProgress && s.report.ViolationCount == 0 {
		return nil
	}
	return s.report.Err()
}

func (s *simulation) readRows(db *database.DB, recorder checker.Recorder) error {
	ctx := s.Controller().Context()
	return db.View(ctx, func(tx *database.Tx) error { return workload.ReadRows(ctx, tx, recorder) })
}

// inspectDatabase passes a copy of the node's database to inspect.
func (n *node) inspectDatabase(inspect func(*database.DB) error) error {
	if err := n.Cluster.InspectSnapshot(n.Disk.TakeSnapshot(), inspect); err != nil {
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
