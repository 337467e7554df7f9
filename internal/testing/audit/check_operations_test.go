package main

import (
	"testing"
	"time"
)

func TestResumptionMustTakeAtMostTwoSeconds(t *testing.T) {
	start := time.Now()
	for delay, expectedCount := range map[time.Duration]int{2 * time.Second: 0, 2*time.Second + time.Millisecond: 1} {
		result := checkRecord([]event{
			{Kind: runStarted, Value: string(failoverTopology)}, {Kind: commitsResumed, Instance: "ledger.0", Since: start, Time: start.Add(delay)},
		})
		if v := result.verdicts[crashesDoNotStall]; v.observationCount != 1 || len(v.violations) != expectedCount {
			t.Errorf("a delay of %v has the verdict %+v; expected %d violations", delay, v, expectedCount)
		}
	}
}

func TestOperationThatDoesNotEndIsViolation(t *testing.T) {
	start := time.Now()
	for name, tested := range operationPromises {
		result := checkRecord([]event{
			{Kind: runStarted, Value: string(failoverTopology)},
			{Kind: faultStarted, Instance: "ledger-1", Value: name, Time: start},
			{Kind: faultEnded, Instance: "ledger-1", Value: name, Time: start.Add(time.Second)},
			{Kind: faultStarted, Instance: "ledger-1", Value: name, Time: start.Add(2 * time.Second)},
		})
		if v := result.verdicts[tested]; v.observationCount != 2 || len(v.violations) != 1 {
			t.Errorf("%s has the verdict %+v; expected 2 observations and 1 violation", name, v)
		}
	}
}
