package analysis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// Report is the result of a run. docs/testbed.md defines the overhead and touched calls. CPU, syncs, packets and message counts miss up to the
// last 0.5 s of each killed process, or 2 s on several hosts. Call counts come from the history and are exact.
//
// An instance has a majority while a majority of its replica count is running, not paused and connected, among the nodes that have a file of
// it. One that cannot move also needs its own node. On several hosts, the times come from the plan, and the nodes from the library's
// placement, or with "nodes" all count. There, a majority among the targets of a partition does not count, since its callers cannot reach it.
type Report struct {
	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	Hosts     int    `json:"hosts"`
	Instances int    `json:"instances"`
	Nodes     int    `json:"nodes"`
	// HostsMissing have no summary, and left all their instances to others.
	HostsMissing int `json:"hosts_missing,omitzero"`

	report.Calls

	// HooksPending counts the hooks and timers that the kernel's records still list when the run stops. One that is missing and not listed is
	// a violation, as is an unfinished call without a record.
	HooksPending int64 `json:"hooks_pending"`
	// OperatorActions counts the recoveries and resolutions that the run made in place of an operator.
	OperatorActions int64 `json:"operator_actions"`
	// InstancesStopped counts the movable instances that no node ran in the last 20 s.
	InstancesStopped int `json:"instances_stopped"`
	// CopiesMissing counts the replicas that are not current at the end, in services that have the nodes for them. On one host, any fails the
	// run.
	CopiesMissing int `json:"copies_missing"`
	// RebuildMaxSeconds is the longest time, to a second, in which all nodes were up and a replica was not current. RebuildP99Ms is the
	// overhead of the calls in such times. Both need a run on one host.
	RebuildMaxSeconds float64         `json:"rebuild_max_seconds"`
	RebuildP99Ms      report.Quantile `json:"rebuild_p99_ms"`
	// SnapshotsSent counts the snapshots that were started.
	SnapshotsSent int `json:"snapshots_sent"`

	Mobility
	Stalls

	// These are the overhead of the untouched calls, the number and overhead of the touched ones, and the overhead of all calls after the
	// warm-up.
	OverheadP999Ms report.Quantile `json:"overhead_p999_ms"`
	CallsTouched   int64           `json:"calls_touched"`
	TouchedP50Ms   report.Quantile `json:"touched_p50_ms"`
	TouchedP99Ms   report.Quantile `json:"touched_p99_ms"`
	TouchedP999Ms  report.Quantile `json:"touched_p999_ms"`
	AllP50Ms       report.Quantile `json:"all_p50_ms"`
	AllP99Ms       report.Quantile `json:"all_p99_ms"`
	AllP999Ms      report.Quantile `json:"all_p999_ms"`
	// LongestCallSeconds is the longest time for which one call was open.
	LongestCallSeconds float64 `json:"longest_call_seconds"`

	Goodput

	// These are the repeated messages, probes and dials of all instances, per finished call.
	ResendsPerCall float64 `json:"resends_per_call"`
	ProbesPerCall  float64 `json:"probes_per_call"`
	DialsPerCall   float64 `json:"dials_per_call"`
	// PacketsPerCall counts the TCP segments that all nodes sent, bare acks included. It needs Linux.
	PacketsPerCall float64 `json:"packets_per_call"`

	// ConnectionsPerNode is the mean number of open TCP connections of a running node at the end of the load. It needs Linux.
	ConnectionsPerNode float64 `json:"connections_per_node"`

	// These count the targets per kind of fault, the processes ended by SIGKILL, the runs continued on a host, and the exits that no fault
	// explains.
	Faults          map[scenario.Kind]int `json:"faults"`
	Kills           int                   `json:"kills"`
	HostRestarts    int                   `json:"host_restarts"`
	UnexpectedExits int                   `json:"unexpected_exits"`
	// These describe the slowest restart: from the launch until the kernel has started, and until it has sent a result.
	RecoverySeconds    float64 `json:"recovery_seconds"`
	FirstResultSeconds float64 `json:"first_result_seconds"`

	// These count the messages that the fault layer affected.
	MessagesDropped    int64 `json:"messages_dropped"`
	MessagesDelayed    int64 `json:"messages_delayed"`
	MessagesDuplicated int64 `json:"messages_duplicated"`
	MessagesReordered  int64 `json:"messages_reordered"`
	MessagesReplayed   int64 `json:"messages_replayed"`
	// CallsReplayed counts the replayed messages that were calls. It is the sum of those refused after GC, those answered from a run, and
	// those still waiting when the replaying process ended.
	CallsReplayed     int64 `json:"calls_replayed"`
	ReplaysRefused    int64 `json:"replays_refused"`
	ReplaysAnswered   int64 `json:"replays_answered"`
	ReplaysUnanswered int64 `json:"replays_unanswered"`
	// ReplaysRepeated counts further copies of replayed calls, each sent after at least 3 s without an answer.
	ReplaysRepeated int64 `json:"replays_repeated"`
	// DuplicatesRefusedAfterGC counts all calls, replayed or not, that were refused because their run had been acknowledged and released for
	// GC.
	DuplicatesRefusedAfterGC int64 `json:"duplicates_refused_after_gc"`

	// These are the calls cancelled per second, and the outcomes of all cancel requests.
	CancelsPerSecond       float64 `json:"cancels_per_second"`
	CancelsStopped         int64   `json:"cancels_stopped"`
	CancelsAlreadyFinished int64   `json:"cancels_already_finished"`
	// These are the first cancels of calls that were still open, how many of them won, and their time to the final state.
	CancelRaces        int64           `json:"cancel_races"`
	CancelRacesStopped int64           `json:"cancel_races_stopped"`
	CancelP50Ms        report.Quantile `json:"cancel_p50_ms"`
	CancelP99Ms        report.Quantile `json:"cancel_p99_ms"`

	// These are the calls that waited for the targets of the first outage, and the time from its end to their last result.
	BacklogCalls        int64   `json:"backlog_calls,omitzero"`
	BacklogDrainSeconds float64 `json:"backlog_drain_seconds,omitzero"`
	// SenderProgressSeconds runs from the end of that outage until every sender had a result from each target for which it had a backlog.
	SenderProgressSeconds float64 `json:"sender_progress_seconds,omitzero"`
	// These describe the new calls to those targets, from their sender's first result from that target until the backlog had drained.
	FreshCalls int64           `json:"fresh_calls,omitzero"`
	FreshP99Ms report.Quantile `json:"fresh_p99_ms"`
	// With measure_growth, these are the mean in the last fifth of the load over that in the second, for the worst instance. Storage is the
	// kernel's tables, free pages and the WAL. Memory is measured only on Linux.
	StorageGrowthRatio float64 `json:"storage_growth_ratio,omitzero"`
	MemoryGrowthRatio  float64 `json:"memory_growth_ratio,omitzero"`

	// Counters has the totals of the kernel's protocol events.
	Counters instance.Counters `json:"counters"`
	// Check has the verdict per guarantee, examples with timelines, and the counts of calls that were lost with a disk or in doubt. Calls that
	// break a rule within the limit of G8 count separately, as calls_within_limit. Of these, duplicates_within_limit have two surviving
	// effects, and repeated_children_within_limit are children that were made again under another id.
	Check checker.Report `json:"check"`
}

// Merge returns the report for summaries, which must hold one for each host of a run that still had an instance at
// its end.
func Merge(summaries ...*Summary) (*Report, error) {
	standbys := chooseStandbys(summaries)
	if err := validateHosts(summaries, len(standbys)); err != nil {
		return nil, err
	}
	hostCount := len(summaries)
	summaries = slices.Concat(summaries, standbys)
	var checks []checker.Summary
	for _, summary := range summaries {
		checks = append(checks, summary.Check)
	}
	check := checker.Merge(checks...)
	checkCoverage(&check, summaries)
	merged := buildReport(check, summaries...)
	merged.HostsMissing, merged.InstancesStopped = merged.Hosts-hostCount, countStoppedInstances(summaries)
	return merged, nil
}

// BuildHostReport returns the report for one host. Calls with other hosts are checked on one side only.
func BuildHostReport(summary *Summary) *Report {
	check, summaries := checker.BuildLocalReport(summary.Check), []*Summary{summary}
	if summary.HostCount > 1 {
		return buildReport(check, summary)
	}
	checkCoverage(&check, summaries)
	result := buildReport(check, summary)
	result.InstancesStopped = countStoppedInstances(summaries)
	return result
}

func buildReport(check checker.Report, summaries ...*Summary) *Report {
	var calls callFigures
	processes := processFigures{Counters: make(instance.Counters), Faults: make(map[scenario.Kind]int)}
	for _, summary := range summaries {
		calls.mergeFigures(&summary.Calls)
		processes.mergeFigures(&summary.Processes)
	}
	for _, message := range processes.UnsafeDeletions {
		check.AddViolation(checker.G8, message)
	}
	first := summaries[0]
	r := &Report{
		Scenario: first.Scenario, Seed: first.Seed, Hosts: first.HostCount, Instances: first.InstanceCount, Nodes: first.NodeCount, Check: check,
	}
	r.Replicas = first.ReplicaCount
	r.SetCounts(&check)
	r.HooksPending = check.PendingHooks
	r.CancelsStopped, r.CancelsAlreadyFinished = check.CancelsStopped, check.CancelsAlreadyFinished
	r.SetRates(report.Measurements{
		Usage: processes.Usage, Overhead: &calls.Untouched,
		Syncs: processes.Counters[instance.CounterSyncs], Deliveries: processes.Counters[report.EventCallReceived],
	})
	r.CallsPerSecond = report.Divide(float64(calls.FinishedInTime), first.MeasuredDuration.Seconds())
	r.CancelsPerSecond = report.Divide(float64(calls.CancelledInTime), first.MeasuredDuration.Seconds())
	r.setCallFigures(&calls)
	r.setProcessFigures(&processes)
	return r
}

func validateHosts(summaries []*Summary, standbyCount int) error {
	first, isPresent := summaries[0], make(map[int]bool)
	for _, summary := range summaries {
		switch {
		case summary.RunID != first.RunID:
			return fmt.Errorf("the summaries of host %d and host %d are from different runs", first.HostIndex, summary.HostIndex)
		case isPresent[summary.HostIndex]:
			return fmt.Errorf("the summary of host %d is given twice", summary.HostIndex)
		}
		isPresent[summary.HostIndex] = true
	}
	if len(countHolders(summaries))+standbyCount == first.InstanceCount {
		return nil
	}
	for index := range first.HostCount {
		if !isPresent[index] {
			return fmt.Errorf("the run had %d hosts, but %d summaries are given; host %d is missing", first.HostCount, len(summaries), index)
		}
	}
	return nil
}

func (r *Report) setCallFigures(calls *callFigures) {
	r.OverheadP999Ms = report.GetQuantile(&calls.Untouched, 0.999)
	var all histogram.Histogram
	all.Merge(&calls.Untouched)
	all.Merge(&calls.Touched)
	r.AllP50Ms, r.AllP99Ms, r.AllP999Ms = report.GetQuantile(&all, 0.5), report.GetQuantile(&all, 0.99), report.GetQuantile(&all, 0.999)
	r.Mobility, r.Stalls = calls.Mobility, calls.Stalls
	r.RebuildP99Ms = report.GetQuantile(&calls.DuringRebuild, 0.99)
	r.Goodput = calls.Goodput.computeGoodput()
	calls.Touched.Merge(&calls.WarmUp)
	r.CallsTouched = calls.Touched.Count()
	r.TouchedP50Ms = report.GetQuantile(&calls.Touched, 0.5)
	r.TouchedP99Ms = report.GetQuantile(&calls.Touched, 0.99)
	r.TouchedP999Ms = report.GetQuantile(&calls.Touched, 0.999)
	r.LongestCallSeconds = calls.LongestCall.Seconds()
	r.CancelRaces, r.CancelRacesStopped = calls.CancelRaces.Count(), calls.CancelRacesStopped
	r.CancelP50Ms = report.GetQuantile(&calls.CancelRaces, 0.5)
	r.CancelP99Ms = report.GetQuantile(&calls.CancelRaces, 0.99)
	backlog := &calls.Backlog
	r.BacklogCalls, r.BacklogDrainSeconds, r.SenderProgressSeconds = backlog.Calls, backlog.Drain.Seconds(), backlog.SenderProgress.Seconds()
	r.FreshCalls, r.FreshP99Ms = backlog.Fresh.Count(), report.GetQuantile(&backlog.Fresh, 0.99)
}

func (r *Report) setProcessFigures(processes *processFigures) {
	r.Faults, r.Kills, r.HostRestarts, r.UnexpectedExits = processes.Faults, processes.Kills, processes.HostRestarts, processes.UnexpectedExits
	r.RecoverySeconds, r.FirstResultSeconds = processes.Recovery.Seconds(), processes.FirstResult.Seconds()
	r.StorageGrowthRatio, r.MemoryGrowthRatio = processes.StorageGrowth, processes.MemoryGrowth
	r.Counters, r.SnapshotsSent = processes.Counters, processes.Snapshots
	r.CopiesMissing, r.RebuildMaxSeconds = processes.MissingCopies, processes.LongestRebuild.Seconds()
	r.OperatorActions = int64(processes.RecoverCommands) + r.Counters[instance.CounterResolutions]
	var resendCount int64
	for name, count := range r.Counters {
		if strings.HasSuffix(name, report.EventSuffixResent) {
			resendCount += count
		}
	}
	finishedCount := float64(r.CountFinished())
	r.ResendsPerCall = report.Divide(float64(resendCount), finishedCount)
	r.ProbesPerCall = report.Divide(float64(r.Counters[report.EventProbeSent]), finishedCount)
	r.DialsPerCall = report.Divide(float64(r.Counters[report.EventDialStarted]), finishedCount)
	r.PacketsPerCall = report.Divide(float64(r.Counters[instance.CounterSegments]), finishedCount)
	r.ConnectionsPerNode = report.Divide(float64(processes.Connections.Total), float64(processes.Connections.NodeCount))
	r.MessagesDropped = r.Counters[instance.CounterDropped]
	r.MessagesDelayed = r.Counters[instance.CounterDelayed]
	r.MessagesDuplicated = r.Counters[instance.CounterDuplicated]
	r.MessagesReordered = r.Counters[instance.CounterReordered]
	r.MessagesReplayed = r.Counters[instance.CounterReplayed]
	r.CallsReplayed = r.Counters[instance.CounterReplayedCalls]
	r.ReplaysRefused = r.Counters[instance.CounterReplaysRefused]
	r.ReplaysAnswered = r.Counters[instance.CounterReplaysAnswered]
	r.ReplaysUnanswered = r.CallsReplayed - r.ReplaysRefused - r.ReplaysAnswered
	r.ReplaysRepeated = r.Counters[instance.CounterReplaysRepeated]
	r.DuplicatesRefusedAfterGC = r.Counters[report.EventDuplicateRefused]
}

// Err returns an error after a violation, an unfinished call, a pending hook, a stopped instance, a missing replica or an
// unexpected exit.
func (r *Report) Err() error {
	errs := []error{r.Calls.Err()}
	if r.HooksPending > 0 {
		errs = append(errs, fmt.Errorf("%d hooks were still pending when the run stopped", r.HooksPending))
	}
	if r.InstancesStopped > 0 {
		errs = append(errs, fmt.Errorf("no node ran %d of the instances in the last %s of the run", r.InstancesStopped, runningWindow))
	}
	if r.CopiesMissing > 0 && r.Hosts == 1 {
		errs = append(errs, fmt.Errorf("%d replicas were not current when the run stopped", r.CopiesMissing))
	}
	if r.UnexpectedExits > 0 {
		errs = append(errs, fmt.Errorf("%d node processes exited unexpectedly", r.UnexpectedExits))
	}
	return errors.Join(errs...)
}
