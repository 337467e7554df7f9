package adminapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Summary is an instance's statistics summed over its methods and peers. Its size depends on neither, so
// the status of a fleet is linear in the number of instances.
type Summary struct {
	Instance string    `json:"instance"`
	Service  string    `json:"service"`
	Mode     base.Mode `json:"mode"`
	Started  bool      `json:"started"`
	Draining bool      `json:"draining"`
	// OwnedShards and FormerOwners are those of base.Stats.
	OwnedShards  string   `json:"owned_shards,omitzero"`
	FormerOwners []string `json:"former_owners,omitzero"`
	// OpenedAt is zero if the summary was read from a database file, or if the kernel has no figures in ModeWaiting.
	OpenedAt time.Time `json:"opened_at,omitzero"`

	BacklogCalls     int   `json:"backlog_calls"`
	BoundCalls       int   `json:"bound_calls"`
	InDoubtCalls     int   `json:"in_doubt_calls"`
	OpenRuns         int   `json:"open_runs"`
	FailingHooks     int   `json:"failing_hooks"`
	ConnectedPeers   int   `json:"connected_peers"`
	UnreachablePeers int   `json:"unreachable_peers"`
	DatabaseBytes    int64 `json:"database_bytes"`

	// FailedCalls counts the failed calls that are stored for a re-drive, so it outlasts a restart and a failover. It is nil
	// if that is not known. With MoreFailedCalls it is a lower bound.
	FailedCalls     *int `json:"failed_calls,omitzero"`
	MoreFailedCalls bool `json:"more_failed_calls,omitzero"`

	// The totals count from OpenedAt.
	CallsFinished base.FinalCounts `json:"calls_finished"`
	RunsFinished  base.FinalCounts `json:"runs_finished"`
	CallDuration  base.Histogram   `json:"call_duration"`

	RetryingRuns         int `json:"retrying_runs"`
	SuspendedRuns        int `json:"suspended_runs"`
	FailingCompensations int `json:"failing_compensations"`

	Schedules  []base.ScheduleStats  `json:"schedules,omitzero"`
	Pauses     []base.Pause          `json:"pauses,omitzero"`
	RateLimits []base.RateLimitStats `json:"rate_limits,omitzero"`

	// Archive is nil unless the instance has one.
	Archive *base.ArchiveStats `json:"archive,omitzero"`

	// Problems lists what needs an operator's attention.
	Problems []string `json:"problems"`
}

// Summarize sums stats.
func Summarize(stats base.Stats) Summary {
	summary := Summary{
		Instance: stats.Instance, Service: stats.Service, Mode: stats.Mode, Started: stats.Started, OwnedShards: stats.OwnedShards,
		Draining: stats.Draining, OpenedAt: stats.OpenedAt, DatabaseBytes: stats.Storage.DatabaseBytes, Schedules: stats.Schedules,
		FormerOwners: stats.FormerOwners, Pauses: stats.Pauses, RateLimits: stats.RateLimits,
	}
	for _, method := range stats.Methods {
		summary.BacklogCalls += method.BacklogCalls
		summary.BoundCalls += method.BoundCalls
		summary.InDoubtCalls += method.InDoubtCalls
		summary.OpenRuns += method.OpenRuns
		summary.FailingHooks += method.FailingHooks
		summary.RetryingRuns += method.RetryingRuns
		summary.SuspendedRuns += method.SuspendedRuns
		summary.FailingCompensations += method.FailingCompensations
		addFinalCounts(&summary.CallsFinished, method.CallsFinished)
		addFinalCounts(&summary.RunsFinished, method.RunsFinished)
		summary.CallDuration.SumSeconds += method.CallDuration.SumSeconds
		for index, count := range method.CallDuration.Counts {
			summary.CallDuration.Counts[index] += count
		}
	}
	for _, peer := range stats.Peers {
		if peer.Connected {
			summary.ConnectedPeers++
		} else if peer.IsUnreachable() {
			summary.UnreachablePeers++
		}
	}
	var replica base.ReplicaStats
	if index := slices.IndexFunc(stats.Node.Replicas, func(r base.ReplicaStats) bool { return r.Instance == stats.Instance }); index >= 0 {
		// An idle kernel notices the loss of its majority only at its next commit.
		if replica = stats.Node.Replicas[index]; replica.Leader == "" {
			summary.Mode = base.ModeWaiting
		}
	}
	summary.Archive, summary.Problems = replica.Archive, append(summary.listProblems(replica), describeArchive(replica.Archive)...)
	for _, problem := range []string{describeRetries(stats.Methods), describeHolds(stats.HeldRuns), stats.ShardHandoff, replica.Problem} {
		if problem != "" {
			summary.Problems = append(summary.Problems, problem)
		}
	}
	summary.Problems = append(summary.Problems, listRateLimitProblems(stats.RateLimits)...)
	return summary
}

// describeArchive returns the problems of stats, which may be nil.
func describeArchive(stats *base.ArchiveStats) (problems []string) {
	switch {
	case stats == nil:
		return nil
	case stats.Problem != "":
		problems = append(problems, stats.Problem)
	case stats.IsBehind && !stats.HasBase:
		problems = append(problems, fmt.Sprintf("the archive has lacked a base copy for %v", stats.Lag.Round(time.Second)))
	case stats.IsBehind:
		problems = append(problems, fmt.Sprintf("the archive lacks the commits of %v", stats.Lag.Round(time.Second)))
	}
	if stats.Gaps > 0 && time.Since(stats.LatestGapAt) < archiveGapNoticeDuration {
		problems = append(problems,
			fmt.Sprintf(`the archive has a gap before %s; "callkernel archive" shows it`, stats.LatestGapAt.UTC().Format(time.RFC3339)))
	}
	return problems
}

// archiveGapNoticeDuration is how long a gap counts as a problem.
const archiveGapNoticeDuration = time.Hour

// describeRetries names the method that has the most runs which keep failing, or returns "".
func describeRetries(methods []base.MethodStats) string {
	methods = slices.DeleteFunc(slices.Clone(methods), func(method base.MethodStats) bool { return method.RetryingRuns == 0 })
	if len(methods) == 0 {
		return ""
	}
	worst := slices.MaxFunc(methods, func(a, b base.MethodStats) int { return a.RetryingRuns - b.RetryingRuns })
	description := fmt.Sprintf("runs of %s that keep failing: %d", worst.Method, worst.RetryingRuns)
	if len(methods) > 1 {
		description += fmt.Sprintf(" (other methods with such runs: %d)", len(methods)-1)
	}
	return description
}

func addFinalCounts(sum *base.FinalCounts, counts base.FinalCounts) {
	sum.Done += counts.Done
	sum.Failed += counts.Failed
	sum.Cancelled += counts.Cancelled
}

func (s *Summary) listProblems(replica base.ReplicaStats) []string {
	problems := []string{}
	switch s.Mode {
	case base.ModeActive:
	case base.ModeWaiting:
		if replica.Leader == "" || replica.Problem == "" {
			problems = append(problems, "waits for a majority of its replicas")
		}
	case base.ModeVerifying, base.ModeUnconfirmed:
		problems = append(problems,
			fmt.Sprintf(`database is %s until its peers answer: start those of "callkernel peers", or see "callkernel init --help"`, s.Mode))
	case base.ModeQuarantined:
		problems = append(problems, `database is quarantined until all peers answer: start those of "callkernel peers", or run "callkernel recover"`)
	case base.ModeFenced:
		problems = append(problems, `database is fenced: mount the right volume, or run "callkernel recover"`)
	}
	if !s.Started && !s.OpenedAt.IsZero() {
		problems = append(problems, "kernel is not started")
	}
	addCount := func(label string, count int) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%s: %d", label, count))
		}
	}
	addCount("calls in doubt", s.InDoubtCalls)
	addCount("suspended runs", s.SuspendedRuns)
	addCount("failing compensations", s.FailingCompensations)
	addCount("failing hooks", s.FailingHooks)
	addCount("unreachable peers", s.UnreachablePeers)
	return problems
}
