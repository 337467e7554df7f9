package analysis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// runningWindow is the end of a run in which some node must have run each movable instance. It spans several samples.
const runningWindow = 20 * time.Second

// listRunningInstances returns the movable instances that a node of this host ran at any time of the runningWindow.
func listRunningInstances(manifest *instance.Manifest, ledger *supervisor.Ledger, activations map[string][]activation) (names []string) {
	for _, planned := range manifest.Instances {
		own := activations[planned.Name]
		isFinal := len(own) > 0 && own[len(own)-1].isFinal
		isRecent := ledger.StoppedAt.Sub(ledger.LastRunAt[planned.Name]) <= runningWindow
		if manifest.GetService(planned.Service).HasMovableInstances() && (isFinal || isRecent) {
			names = append(names, planned.Name)
		}
	}
	return names
}

func countStoppedInstances(summaries []*Summary) int {
	var running []string
	for _, summary := range summaries {
		running = append(running, summary.RunningInstances...)
	}
	slices.Sort(running)
	return summaries[0].MovableCount - len(slices.Compact(running))
}

// countHolders returns, by instance, the number of hosts that checked it.
func countHolders(summaries []*Summary) map[string]int {
	holderCounts := make(map[string]int)
	for _, summary := range summaries {
		for _, name := range summary.CheckedInstances {
			holderCounts[name]++
		}
	}
	return holderCounts
}

// chooseStandbys returns a summary for the best replica of each instance that no host has checked.
func chooseStandbys(summaries []*Summary) (chosen []*Summary) {
	holderCounts, best := countHolders(summaries), make(map[string]*Standby)
	for _, summary := range summaries {
		for _, standby := range summary.Standbys {
			if known := best[standby.Instance]; holderCounts[standby.Instance] == 0 && (known == nil || standby.Progress.Compare(known.Progress) > 0) {
				best[standby.Instance] = &standby
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(best)) {
		chosen = append(chosen, &Summary{CheckedInstances: []string{name}, Check: best[name].Check, Calls: best[name].Calls})
	}
	return chosen
}

// checkCoverage reports instances that have no replica left, or that ended the run on several nodes.
func checkCoverage(check *checker.Report, summaries []*Summary) {
	holderCounts := countHolders(summaries)
	if missingCount := summaries[0].InstanceCount - len(holderCounts); missingCount > 0 {
		check.AddViolation(checker.G8, fmt.Sprintf("no node has a replica of %d of the instances", missingCount))
	}
	for _, name := range slices.Sorted(maps.Keys(holderCounts)) {
		if holderCounts[name] > 1 {
			check.AddViolation(checker.G8, fmt.Sprintf("%d nodes ran instance %s at the end of the run", holderCounts[name], name))
		}
	}
}
