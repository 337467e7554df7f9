// Command migration measures Kernel.Migrate on a large table, in a service of three processes with default settings.
//
// One instance rebuilds its table, while the others commit small updates at a fixed rate. The command prints the
// duration, the attempts, the elections, each process's peak memory and the latency of those updates, and then compares
// the table on every replica. It fails if a figure exceeds its limit. It needs about ten times --table-bytes of disk.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	nodeCount, instanceCount = 3, 6
	pollInterval             = 100 * time.Millisecond
	phaseTimeout             = 15 * time.Minute
	// baselineDuration precedes the migration, and cleanupDuration follows it, for the removal of its large files.
	baselineDuration, cleanupDuration = 5 * time.Second, 5 * time.Second
)

var (
	tableBytes     = flag.Int64("table-bytes", 2e9, "size of the table's values, which are random")
	maxMemoryBytes = flag.Int64("max-memory-bytes", 1<<30, "limit of each process's peak resident memory")
	maxP99         = flag.Duration("max-p99", 250*time.Millisecond, "limit of the p99 of each other instance's updates")
	parentPath     = flag.String("directory", "", "where the temporary data directory is created")
)

// report is the command's output. The latencies are those of the other instances' updates.
type report struct {
	TableBytes int64 `json:"table_bytes"`
	// MigrateSeconds ends when Migrate returns, and ReplicatedSeconds when every replica has applied the commit.
	MigrateSeconds    float64 `json:"migrate_seconds"`
	ReplicatedSeconds float64 `json:"replicated_seconds"`
	// RefusalSeconds is the duration of an Update that exceeds its limit, which follows the migration.
	RefusalSeconds    float64 `json:"refusal_seconds"`
	Attempts          int     `json:"attempts"`
	Elections         uint64  `json:"elections"`
	PeakRSSMiB        []int64 `json:"peak_rss_mib"`
	UpdateCount       int     `json:"updates"`
	FailedUpdateCount int     `json:"failed_updates"`
	// BaselineP99 and P99 are those of the worst instance.
	BaselineP99 float64 `json:"baseline_p99_ms"`
	P99         float64 `json:"p99_ms"`
	Max         float64 `json:"max_ms"`
}

func main() {
	flag.Parse()
	run := runParent
	if process.IsChild() {
		process.ExitWithParent()
		run = runNode
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "migration:", err)
		os.Exit(1)
	}
}

// child is the parent's connection to one node.
type child struct {
	*process.Process
	requests *json.Encoder
	replies  *json.Decoder
}

type service []child

func startService(group *process.Group, directory string, addresses []string) (nodes service, err error) {
	for index := range nodeCount {
		requestReader, requestWriter, requestErr := os.Pipe()
		replyReader, replyWriter, replyErr := os.Pipe()
		if err := errors.Join(requestErr, replyErr); err != nil {
			return nil, err
		}
		started, err := group.Start(process.Spec{
			Args: append([]string{directory, strconv.Itoa(index)}, addresses...), Stdin: requestReader, Stdout: replyWriter, Stderr: os.Stderr,
			Host: strconv.Itoa(index),
		})
		if err := errors.Join(err, requestReader.Close(), replyWriter.Close()); err != nil {
			return nil, err
		}
		nodes = append(nodes, child{started, json.NewEncoder(requestWriter), json.NewDecoder(replyReader)})
	}
	return nodes, nil
}

// askAll returns each node's reply to r.
func (s service) askAll(r request) ([]reply, error) {
	replies := make([]reply, len(s))
	for index, node := range s {
		if err := node.requests.Encode(r); err != nil {
			return nil, err
		}
		if err := node.replies.Decode(&replies[index]); err != nil {
			return nil, fmt.Errorf("node %d has not answered %q: %w", index, r.Action, err)
		}
		if replies[index].Error != "" {
			return nil, fmt.Errorf("node %d: %s: %s", index, r.Action, replies[index].Error)
		}
	}
	return replies, nil
}

// waitUntilSettled waits until each node runs its share of the instances, and every replica of the large one is current.
func (s service) waitUntilSettled() (termSum uint64, err error) {
	for deadline := time.Now().Add(phaseTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		replies, err := s.askAll(request{Action: actionStatus})
		if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(replies, func(r reply) bool { return !r.IsSettled || r.AppliedIndex != replies[0].AppliedIndex }) {
			return replies[0].TermSum, nil
		}
	}
	return 0, fmt.Errorf("the service has not settled within %v", phaseTimeout)
}

func runParent() (err error) {
	directory, err := os.MkdirTemp(*parentPath, "callkernel-migration-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	addresses, release, err := loopback.ReserveAddresses(nodeCount)
	if err != nil {
		return err
	}
	defer release()
	var group process.Group
	defer group.Close()
	nodes, err := startService(&group, directory, addresses)
	if err != nil {
		return err
	}
	result, err := nodes.measureMigration()
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	if _, err := nodes.askAll(request{Action: actionStop}); err != nil {
		return err
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Wait())
	}
	return errors.Join(err, compareReplicas(directory), result.checkLimits())
}

func (s service) measureMigration() (result report, err error) {
	if _, err := s.waitUntilSettled(); err != nil {
		return result, err
	}
	if _, err := s.askAll(request{Action: actionFill, RowCount: *tableBytes / rowBytes}); err != nil {
		return result, err
	}
	termsBefore, err := s.waitUntilSettled()
	if err != nil {
		return result, err
	}
	if _, err := s.askAll(request{Action: actionStartLoad}); err != nil {
		return result, err
	}
	time.Sleep(baselineDuration)
	start := time.Now()
	if _, err := s.askAll(request{Action: actionMigrate}); err != nil {
		return result, err
	}
	result.TableBytes, result.MigrateSeconds = *tableBytes, time.Since(start).Seconds()
	if _, err := s.waitUntilSettled(); err != nil {
		return result, err
	}
	result.ReplicatedSeconds = time.Since(start).Seconds()
	time.Sleep(cleanupDuration)
	refusalStart := time.Now()
	if _, err := s.askAll(request{Action: actionOversized}); err != nil {
		return result, err
	}
	result.RefusalSeconds = time.Since(refusalStart).Seconds()
	replies, err := s.askAll(request{Action: actionStopLoad})
	for _, r := range replies {
		result.addReply(r, start)
		result.Elections = max(result.Elections, r.TermSum-termsBefore)
	}
	return result, err
}

func (r *report) addReply(received reply, start time.Time) {
	r.Attempts, r.PeakRSSMiB = r.Attempts+received.AttemptCount, append(r.PeakRSSMiB, received.PeakRSSBytes>>20)
	for _, samples := range received.Samples {
		var before, during []float64
		for _, s := range samples {
			if s.HasFailed {
				r.FailedUpdateCount++
			}
			if s.DueAt.Before(start) {
				before = append(before, s.Milliseconds)
			} else {
				during = append(during, s.Milliseconds)
			}
		}
		r.UpdateCount += len(during)
		r.BaselineP99, r.P99, r.Max = max(r.BaselineP99, getP99(before)), max(r.P99, getP99(during)), max(r.Max, slices.Max(during))
	}
}

func getP99(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)*99/100]
}

func (r *report) checkLimits() error {
	if r.Attempts != 1 || r.Elections > 0 || r.FailedUpdateCount > 0 ||
		slices.Max(r.PeakRSSMiB) > *maxMemoryBytes>>20 || r.P99 > float64(maxP99.Milliseconds()) {
		return fmt.Errorf("expected 1 attempt, no election, no failed update, at most %d MiB and a p99 of at most %v", *maxMemoryBytes>>20, *maxP99)
	}
	return nil
}

// compareReplicas reads the rebuilt table in each file of the large instance. That verifies the checksums of its pages.
func compareReplicas(directory string) error {
	var digests []string
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, largeInstance+".db") {
			return err
		}
		reader, err := database.OpenReader(path)
		if err != nil {
			return err
		}
		defer reader.Close()
		return reader.Read(context.Background(), func(querier database.Querier) error {
			return querier.Query("SELECT count(*), sum(unicode(hex(substr(body, -1))) * id) FROM items WHERE is_rebuilt", func(row database.Row) error {
				digests = append(digests, fmt.Sprint(row.Int(0), " rows with digest ", row.Int(1)))
				return nil
			})
		})
	})
	expectedPrefix := fmt.Sprint(*tableBytes/rowBytes, " rows")
	if err == nil && (len(digests) != nodeCount || len(slices.Compact(slices.Clone(digests))) != 1 || !strings.HasPrefix(digests[0], expectedPrefix)) {
		err = fmt.Errorf("the replicas have %q, expected %d equal tables of %s", digests, nodeCount, expectedPrefix)
	}
	return err
}
