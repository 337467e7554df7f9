// Package analysis checks the history of one host and reduces it to a small [Summary], and merges the
// summaries of all hosts into a [Report].
package analysis

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// SummaryFile is the name of a host's summary in its history directory.
const SummaryFile = "summary.json"

// Summary is all that the report needs of one host. Its size does not depend on the number of calls.
type Summary struct {
	RunID                                  string
	Scenario                               string
	Seed                                   uint64
	MeasuredDuration                       time.Duration
	HostIndex, HostCount                   int
	InstanceCount, NodeCount, ReplicaCount int
	// CheckedInstances are those whose final state was on this host.
	CheckedInstances []string
	Standbys         []Standby `json:",omitempty"`
	// RunningInstances are those of the run's MovableCount instances that this host ran at the end.
	RunningInstances []string `json:",omitempty"`
	MovableCount     int

	Check     checker.Summary
	Calls     callFigures
	Processes processFigures
}

// processFigures is what the ledger says about the processes.
type processFigures struct {
	Usage    process.Usage
	Counters instance.Counters
	// Faults counts, per kind, each node that an event targeted.
	Faults                                                map[scenario.Kind]int
	Kills, UnexpectedExits, HostRestarts, RecoverCommands int
	MissingCopies, Snapshots                              int
	Connections                                           supervisor.ConnectionCount
	// UnsafeDeletions has a message for each instance that was left with too few copies.
	UnsafeDeletions []string `json:",omitempty"`
	LongestRebuild  time.Duration
	// Recovery and FirstResult are the worst of the processes launched during the load.
	Recovery, FirstResult       time.Duration
	StorageGrowth, MemoryGrowth float64
}

// ReadSummary checks the history in directory, or reads the summary if that is all the directory holds.
func ReadSummary(ctx context.Context, directory string) (*Summary, error) {
	manifest, err := instance.ReadManifest(directory)
	if err == nil {
		return summarizeHistory(ctx, manifest)
	}
	summary := new(Summary)
	if errors.Is(err, fs.ErrNotExist) {
		err = instance.ReadJSON(filepath.Join(directory, SummaryFile), summary)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("directory %s has neither %s nor %s", directory, instance.ManifestFile, SummaryFile)
	case err == nil && (summary.HostIndex < 0 || summary.HostIndex >= summary.HostCount):
		return nil, fmt.Errorf("%s in %s was not written by the testbed", SummaryFile, directory)
	}
	return summary, err
}

func summarizeHistory(ctx context.Context, manifest *instance.Manifest) (*Summary, error) {
	ledger, err := supervisor.ReadLedger(manifest)
	if err != nil {
		return nil, err
	}
	if ledger.EndedAt.IsZero() {
		return nil, fmt.Errorf("the run in %s is in progress or was interrupted", manifest.HistoryDirectory)
	}
	start, err := manifest.ReadStartTime()
	if err != nil {
		return nil, err
	}
	activations, err := readActivations(manifest, start)
	if err != nil {
		return nil, err
	}
	summary := &Summary{
		RunID: manifest.GetRunID(start), Scenario: manifest.Name, Seed: manifest.Seed, MeasuredDuration: manifest.Duration - manifest.WarmUp,
		HostIndex: manifest.HostIndex, HostCount: manifest.HostCount, InstanceCount: len(manifest.Instances), NodeCount: len(manifest.Nodes),
		ReplicaCount: manifest.GetMaxReplicaCount(), Processes: summarizeProcesses(manifest, ledger, start),
	}
	if summary.Processes.Snapshots, err = countSnapshots(manifest); err != nil {
		return nil, err
	}
	summary.RunningInstances = listRunningInstances(manifest, ledger, activations)
	for _, service := range manifest.Services {
		if service.HasMovableInstances() {
			summary.MovableCount += service.Instances
		}
	}
	holdings, standbys, err := manifest.ListHoldings(ctx)
	if err != nil {
		return nil, err
	}
	for _, holding := range standbys {
		calls := newCallAnalyzer(manifest, ledger, start, nil)
		standby, err := checkStandby(ctx, newHistory(manifest, ledger, calls), holding)
		if err != nil {
			return nil, err
		}
		standby.Calls = calls.finishFigures()
		summary.Standbys = append(summary.Standbys, standby)
	}
	calls := newCallAnalyzer(manifest, ledger, start, activations)
	err = summary.checkHoldings(ctx, newHistory(manifest, ledger, calls), holdings, ledger)
	summary.Calls = calls.finishFigures()
	return summary, err
}

func summarizeProcesses(manifest *instance.Manifest, ledger *supervisor.Ledger, start time.Time) processFigures {
	figures := processFigures{
		Counters: ledger.SumCounters(), Faults: make(map[scenario.Kind]int),
		Kills: ledger.Kills, UnexpectedExits: ledger.UnexpectedExits, HostRestarts: len(ledger.SupervisorCPU) - 1,
		RecoverCommands: ledger.RecoverCommands, MissingCopies: ledger.MissingCopies, Connections: ledger.Connections,
		UnsafeDeletions: listUnsafeDeletions(&manifest.Plan, ledger.Copies, start),
	}
	for _, rebuild := range ledger.Rebuilds {
		figures.LongestRebuild = max(figures.LongestRebuild, rebuild.End-rebuild.Start)
	}
	for _, cpu := range ledger.SupervisorCPU {
		figures.Usage.CPU += cpu
	}
	footprints := make(map[string][]supervisor.TimedFootprint)
	for _, record := range ledger.Processes {
		figures.Usage.Add(record.Usage)
		footprints[record.Node] = append(footprints[record.Node], record.Footprints...)
		if record.LaunchedAt.After(start) {
			figures.Recovery = max(figures.Recovery, record.StartedAfter)
			figures.FirstResult = max(figures.FirstResult, record.FirstResultAfter)
		}
	}
	for _, node := range manifest.ListLocalNodes() {
		storage, memory := measureGrowth(footprints[node.Name], start, manifest.Duration)
		figures.StorageGrowth, figures.MemoryGrowth = max(figures.StorageGrowth, storage), max(figures.MemoryGrowth, memory)
		for _, event := range manifest.ListEvents(node.Name) {
			figures.Faults[event.Kind]++
		}
	}
	return figures
}

// measureGrowth divides the mean footprint in the last fifth of the load by that in the second fifth.
// Footprints are taken while there is work, which on a slow machine lasts longer than duration.
func measureGrowth(footprints []supervisor.TimedFootprint, start time.Time, duration time.Duration) (storage, memory float64) {
	if len(footprints) > 0 {
		duration = max(duration, footprints[len(footprints)-1].Time.Sub(start))
	}
	var fifths [5]struct{ count, storage, memory float64 }
	for _, footprint := range footprints {
		if offset := footprint.Time.Sub(start); offset >= 0 && offset < duration {
			sum := &fifths[5*offset/duration]
			sum.count++
			sum.storage += float64(footprint.StorageBytes)
			sum.memory += float64(footprint.MemoryBytes)
		}
	}
	second, last := fifths[1], fifths[4]
	return report.Divide(last.storage*second.count, second.storage*last.count), report.Divide(last.memory*second.count, second.memory*last.count)
}

func (f *processFigures) mergeFigures(other *processFigures) {
	f.Usage.Add(other.Usage)
	f.Counters.Add(other.Counters)
	for kind, count := range other.Faults {
		f.Faults[kind] += count
	}
	f.Kills += other.Kills
	f.UnexpectedExits += other.UnexpectedExits
	f.HostRestarts += other.HostRestarts
	f.RecoverCommands += other.RecoverCommands
	f.MissingCopies += other.MissingCopies
	f.Connections.Total += other.Connections.Total
	f.Connections.NodeCount += other.Connections.NodeCount
	f.Snapshots += other.Snapshots
	f.UnsafeDeletions = append(f.UnsafeDeletions, other.UnsafeDeletions...)
	f.LongestRebuild = max(f.LongestRebuild, other.LongestRebuild)
	f.Recovery, f.FirstResult = max(f.Recovery, other.Recovery), max(f.FirstResult, other.FirstResult)
	f.StorageGrowth, f.MemoryGrowth = max(f.StorageGrowth, other.StorageGrowth), max(f.MemoryGrowth, other.MemoryGrowth)
}
