package analysis

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "\n%s\n", r.Check)
	r.Calls.WriteText(output)
	fmt.Fprintf(output, "all calls   p50 %s, p99 %s, p99.9 %s; per call %.3g packets, %.3g resends, %.3g probes, %.3g dials\n",
		r.AllP50Ms, r.AllP99Ms, r.AllP999Ms, r.PacketsPerCall, r.ResendsPerCall, r.ProbesPerCall, r.DialsPerCall)
	fmt.Fprintf(output, "touched     %d calls met a fault: p50 %s, p99 %s, p99.9 %s\n",
		r.CallsTouched, r.TouchedP50Ms, r.TouchedP99Ms, r.TouchedP999Ms)
	if r.StalledShare > 0 {
		fmt.Fprintf(output, "stalls      %s, for %.3f of the time in which it had a majority; the longest from %.1f s to %.1f s\n",
			r.StalledInstance, r.StalledShare, r.StalledAtSeconds[0], r.StalledAtSeconds[1])
	}
	if r.GoodputRatio != nil {
		fmt.Fprintf(output, "overload    %.0f s at %.2f times the capacity of %.0f done calls/s, and %.2f in the worst 5 s, from %.0f s\n",
			r.OverloadSeconds, *r.GoodputRatio, *r.CapacityPerSecond, *r.GoodputWorstRatio, r.GoodputWorstAtSeconds)
	}
	fmt.Fprintf(output, "cancels     %.0f/s: %d stopped the call, %d found it finished; p50 %s, p99 %s\n",
		r.CancelsPerSecond, r.CancelsStopped, r.CancelsAlreadyFinished, r.CancelP50Ms, r.CancelP99Ms)
	fmt.Fprintf(output, "messages    %d dropped, %d delayed, %d duplicated, %d reordered, %d replayed (%d calls); %d calls refused after GC\n",
		r.MessagesDropped, r.MessagesDelayed, r.MessagesDuplicated, r.MessagesReordered, r.MessagesReplayed, r.CallsReplayed, r.DuplicatesRefusedAfterGC)
	if r.CallsReplayed > 0 {
		fmt.Fprintf(output, "replays     %d calls: %d refused, %d answered from a run, %d unanswered; %d repeats after a lost call or answer\n",
			r.CallsReplayed, r.ReplaysRefused, r.ReplaysAnswered, r.ReplaysUnanswered, r.ReplaysRepeated)
	}
	fmt.Fprintf(output, "processes   %d nodes for %d instances, %.0f connections each, %d kills, slowest restart %.2f s\n",
		r.Nodes, r.Instances, r.ConnectionsPerNode, r.Kills, r.RecoverySeconds)
	fmt.Fprintf(output, "replicas    %d; %d commits lost, %d calls in doubt, %d operator actions, %d snapshots\n",
		r.Replicas, r.CommitsLost, r.CallsInDoubt, r.OperatorActions, r.SnapshotsSent)
	if r.RebuildMaxSeconds > 0 || r.CopiesMissing > 0 {
		fmt.Fprintf(output, "rebuilds    the longest took %.0f s, with p99 %s; %d copies missing at the end\n",
			r.RebuildMaxSeconds, r.RebuildP99Ms, r.CopiesMissing)
	}
	r.writeMobility(output)
	if len(r.Faults) > 0 {
		fmt.Fprint(output, "faults     ")
		for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
			fmt.Fprintf(output, " %s=%d", kind, r.Faults[kind])
		}
		fmt.Fprintln(output)
	}
	if r.BacklogCalls > 0 {
		fmt.Fprintf(output, "backlog     %d calls drained in %.1f s; every sender progressed within %.1f s; fresh calls p99 %s\n",
			r.BacklogCalls, r.BacklogDrainSeconds, r.SenderProgressSeconds, r.FreshP99Ms)
	}
	if r.StorageGrowthRatio > 0 {
		fmt.Fprintf(output, "growth      last fifth over second fifth: storage %.3f, memory %.3f\n", r.StorageGrowthRatio, r.MemoryGrowthRatio)
	}
	if counts := r.Check.Counts; counts.LostCalls+counts.LostEffects+counts.InDoubt > 0 {
		fmt.Fprintf(output, "lost disks  %d calls and %d effects lost, %d calls in doubt, %d inside the limit of G8\n",
			counts.LostCalls, counts.LostEffects, counts.InDoubt, counts.WithinLimit)
	}
	if r.Check.LinksNotCompared > 0 {
		fmt.Fprintf(output, "unchecked   %d pairs of hosts differ, which their unfinished calls can explain\n", r.Check.LinksNotCompared)
	}
	fmt.Fprintf(output, "\n%d violations, %d unfinished calls, %d pending hooks\n", r.Violations, r.CallsUnfinished, r.HooksPending)
}

func (f *Mobility) writeMobility(output io.Writer) {
	if f.Failovers+f.FailoversMissed > 0 {
		fmt.Fprintf(output, "failovers   %d, and %d missed; the slowest took %.2f s: %s\n",
			f.Failovers, f.FailoversMissed, f.FailoverMaxSeconds, f.FailoverSlowest)
		if f.FailoverFromFaultMaxSeconds > 0 && f.FailoverFromFaultMaxSeconds != f.FailoverMaxSeconds {
			fmt.Fprintf(output, "            not counted from a slowdown, %.2f s: %s\n", f.FailoverFromFaultMaxSeconds, f.FailoverFromFaultSlowest)
		}
		if f.FailoverWithMajorityMaxSeconds < f.FailoverMaxSeconds {
			fmt.Fprintf(output, "            while a majority remained, %.2f s: %s\n", f.FailoverWithMajorityMaxSeconds, f.FailoverWithMajoritySlowest)
		}
	}
	if f.SlowLeaderMaxSeconds > 0 {
		fmt.Fprintf(output, "slow nodes  kept an instance for up to %.2f s\n", f.SlowLeaderMaxSeconds)
	}
	if f.Moves > 0 {
		fmt.Fprintf(output, "moves       %d, and %d migrations; the busiest node ran %.2f instances more than its share\n",
			f.Moves, f.Migrations, f.BusiestNodeExcess)
	}
}
