package main

import "time"

func listOperationCases() []violationCase {
	// The events of a case are 1 ms apart, from time 0.
	buildResumption := func(delay time.Duration) event {
		return event{Kind: commitsResumed, Token: "-", Since: time.UnixMilli(0).Add(-delay)}
	}
	timely, late := buildResumption(1900*time.Millisecond), buildResumption(2*time.Second)
	cases := []violationCase{{crashesDoNotStall, plan{}, []event{failoverRun, timely, late}}}
	for name, tested := range operationPromises {
		started, ended := event{Kind: faultStarted, Token: "-", Value: name}, event{Kind: faultEnded, Token: "-", Value: name}
		cases = append(cases, violationCase{tested, plan{}, []event{failoverRun, started, ended, started}})
	}
	return cases
}
