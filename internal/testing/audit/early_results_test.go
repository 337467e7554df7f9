package main

import (
	"time"

	"github.com/gulmarfreight/callkernel"
)

func listEarlyResultCases() []violationCase {
	// The wait returns at index 4.
	wait := event{Kind: earlyWaitReturned, Token: "-"}
	buildRead := func(process int, sinceIndex int64, state callkernel.State) event {
		return event{Kind: earlyStatusRead, Token: "-", Process: process, Since: time.UnixMilli(sinceIndex), State: state}
	}
	const pending = callkernel.StatePending
	return []violationCase{
		{waitIsFinalRevision, plan{}, []event{failoverRun, wait, buildRead(0, 3, pending), buildRead(0, 5, done), buildRead(0, 5, pending)}},
		{takeoverKeepsReturnedWait, plan{}, []event{failoverRun, wait, buildRead(1, 3, pending), buildRead(1, 5, done), buildRead(1, 5, pending)}},
	}
}
