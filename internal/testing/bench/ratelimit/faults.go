package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// histogramInterval divides the requests after a fault.
const histogramInterval = 200 * time.Millisecond

type fault struct {
	kind      string
	nodeIndex int
	startedAt time.Time
	outage    time.Duration
}

type probe struct {
	kind        string
	submittedAt time.Time
	startDelay  time.Duration
}

// injectFaults kills or pauses one node at a time, two in three times one of the callee.
func (f *fleet) injectFaults() (counts map[string]int, _ error) {
	random, counts := rand.New(rand.NewPCG(*seed, 0)), map[string]int{}
	for number := range int(*faultDuration / faultInterval) {
		next := fault{kind: "kill", nodeIndex: random.IntN(replicaCount), startedAt: time.Now()}
		next.outage = time.Duration(random.Int64N(int64(faultInterval / 2)))
		if number%3 != 2 {
			next.nodeIndex += replicaCount
		}
		if node := f.nodes[next.nodeIndex]; random.IntN(3) == 0 && !*hasOnlyKills {
			next.kind = "pause"
			node.Pause()
			time.Sleep(next.outage)
			node.Resume()
		} else {
			node.Kill()
			time.Sleep(next.outage)
			if err := f.startNode(next.nodeIndex); err != nil {
				return counts, err
			}
		}
		counts[next.kind]++
		f.faults = append(f.faults, next)
		time.Sleep(faultInterval - next.outage)
	}
	return counts, nil
}

// printFaults separates a failover, in which no request arrives, from what follows it.
func (f *fleet) printFaults() {
	for _, injected := range f.faults {
		var slowest probe
		for _, p := range f.probes {
			if offset := p.submittedAt.Sub(injected.startedAt); offset >= 0 && offset < faultInterval && p.startDelay > slowest.startDelay {
				slowest = p
			}
		}
		var counts []int
		for offset := time.Duration(0); offset < faultInterval; offset += histogramInterval {
			counts = append(counts, f.provider.countRequests(injected.startedAt.Add(offset), histogramInterval))
		}
		fmt.Fprintf(os.Stderr, "%s of %s for %d ms: %d requests, per %s %2d; slowest start %d ms (%s, submitted after %d ms)\n",
			injected.kind, getNodeName(injected.nodeIndex), injected.outage.Milliseconds(), f.provider.countRequests(injected.startedAt, faultInterval),
			histogramInterval, counts, slowest.startDelay.Milliseconds(), slowest.kind, slowest.submittedAt.Sub(injected.startedAt).Milliseconds())
	}
}
