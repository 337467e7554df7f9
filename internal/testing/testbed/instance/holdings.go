package instance

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// ledElsewhereFile lists the instances that a node saw led by another node at the end of a run on several hosts.
const ledElsewhereFile = "led-elsewhere.json"

// Holding is a database on this host in which an instance is checked. DatabasePath is empty if no replica is left.
type Holding struct {
	Instance, DatabasePath string
	Progress               Progress
}

// Progress orders the replicas of an instance by their content.
type Progress struct {
	// ActivatedAt is the opening of the latest activation in the database, in Unix nanoseconds, or 0.
	ActivatedAt, RowCount int64
}

// Compare returns a positive number if p is ahead of other.
func (p Progress) Compare(other Progress) int {
	return cmp.Or(cmp.Compare(p.ActivatedAt, other.ActivatedAt), cmp.Compare(p.RowCount, other.RowCount))
}

// ListHoldings returns the instances that this host checks, and on several hosts the standbys: its replicas of instances that
// may have ended without a node that runs them. Whether an instance runs decides only which of its files is read.
func (m *Manifest) ListHoldings(ctx context.Context) (holdings, standbys []Holding, err error) {
	replicaPaths, isStandby := make(map[string][]string), make(map[string]bool)
	for _, node := range m.ListLocalNodes() {
		// A node that was down at the end has no such file.
		var ledElsewhere []string
		if err := ReadJSON(m.GetPath(node.Name, ledElsewhereFile), &ledElsewhere); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		for name, path := range m.ListReplicaFiles(node) {
			replicaPaths[name], isStandby[name] = append(replicaPaths[name], path), isStandby[name] || !slices.Contains(ledElsewhere, name)
		}
	}
	for _, planned := range m.Instances {
		records, err := m.ReadActivations(planned.Name)
		if err != nil {
			return nil, nil, err
		}
		isMovable := m.GetService(planned.Service).HasMovableInstances()
		isFinal := len(records) > 0 && records[len(records)-1].IsFinal
		switch {
		case !isMovable && planned.HostIndex == m.HostIndex:
			own := Holding{Instance: planned.Name, DatabasePath: m.Layout.DatabaseFile(planned.Name)}
			if _, err := os.Stat(own.DatabasePath); err != nil {
				own = findBestReplica(ctx, planned.Name, replicaPaths[planned.Name])
			}
			holdings = append(holdings, own)
		case isMovable && (m.HostCount == 1 || isFinal):
			holdings = append(holdings, m.findFinalReplica(ctx, planned.Name, records, replicaPaths[planned.Name]))
		case isMovable && isStandby[planned.Name]:
			standbys = append(standbys, findBestReplica(ctx, planned.Name, replicaPaths[planned.Name]))
		}
	}
	return holdings, standbys, nil
}

// findFinalReplica returns the database of the last activation, which has every confirmed commit, unless a fault has deleted or
// rolled back the disk of its node since.
func (m *Manifest) findFinalReplica(ctx context.Context, name string, records []ActivationRecord, paths []string) Holding {
	if len(records) > 0 {
		last := records[len(records)-1]
		own := findBestReplica(ctx, name, []string{filepath.Join(string(m.Layout), last.DatabasePath)})
		start, _ := m.ReadStartTime() // Before the start, no fault has happened.
		isChanged := slices.ContainsFunc(m.ListEvents(last.Node), func(event *scenario.Event) bool {
			return event.Kind.ChangesDisk() && start.Add(event.Start).After(last.OpenedAt)
		})
		if !isChanged && own.Progress.ActivatedAt >= last.OpenedAt.UnixNano() {
			return own
		}
	}
	return findBestReplica(ctx, name, paths)
}

// findBestReplica skips a file that cannot be read, so that the commits which only it had count as lost.
func findBestReplica(ctx context.Context, name string, paths []string) Holding {
	best := Holding{Instance: name}
	for _, path := range paths {
		if progress, err := readProgress(ctx, path); err == nil && (best.DatabasePath == "" || progress.Compare(best.Progress) > 0) {
			best.DatabasePath, best.Progress = path, progress
		}
	}
	return best
}

func readProgress(ctx context.Context, path string) (progress Progress, err error) {
	err = QueryDatabase(ctx, path, func(snapshot *database.Tx) error {
		if progress.RowCount, err = workload.CountRows(ctx, snapshot); err != nil {
			return err
		}
		err := snapshot.QueryRowContext(ctx, "SELECT 1 FROM sqlite_schema WHERE name = 'activations'").Scan(new(int))
		if errors.Is(err, sql.ErrNoRows) {
			return nil
		}
		return snapshot.QueryRowContext(ctx, latestActivationQuery).Scan(new(string), &progress.ActivatedAt, new(int))
	})
	return progress, err
}

// recordLeaders writes the ledElsewhereFile. It looks twice, since a follower notices a silent leader only after a while.
func (n *node) recordLeaders(ctx context.Context) error {
	if _, err := n.waitForStartTime(ctx); err != nil || n.manifest.HostCount == 1 {
		return err
	}
	sightingCounts := make(map[string]int)
	delays := []time.Duration{0, n.manifest.getFinalCheckMargin() / 2}
	for _, delay := range delays {
		if err := process.SleepUntil(ctx, n.getFinalCheckTime().Add(delay)); err != nil {
			return err
		}
		for _, replica := range n.opened.GetStats().Replicas {
			if replica.Leader != "" && replica.Leader != n.Name {
				sightingCounts[replica.Instance]++
			}
		}
	}
	maps.DeleteFunc(sightingCounts, func(_ string, count int) bool { return count < len(delays) })
	return WriteJSON(n.manifest.GetPath(n.Name, ledElsewhereFile), slices.Sorted(maps.Keys(sightingCounts)))
}
