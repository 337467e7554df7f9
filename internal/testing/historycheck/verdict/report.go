// Package verdict checks a history.Record against the promises of the documents. It shares no logic with the library or its other checkers.
package verdict

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// Promise is one statement of the documents.
type Promise string

// The promises.
const (
	OneEffect            Promise = "G1 a done call has one effect, and any other call has none"
	SavedIfCommitted     Promise = "G1 a call is saved if and only if its transaction commits"
	ResponseIsCommitted  Promise = "G1 a response is that of the execution that committed"
	CallEnds             Promise = "G2 every saved call ends"
	OneFinalState        Promise = "G2 all clients see one final state"
	StateHasCause        Promise = "G2 a call fails or is cancelled only for a cause that its client gave"
	CancelOutcomeIsTrue  Promise = "G3 Stopped is true for exactly the request that stopped the call"
	CancelIsSaved        Promise = "G3 a cancel is saved if and only if its transaction commits"
	DisabledCancel       Promise = "G3 nothing cancels a call past DisableCancel"
	RevisionsIncrease    Promise = "G4 no read shows a lower revision than an earlier one"
	RevisionIsImmutable  Promise = "G4 one revision is one status"
	OutcomeIsFinal       Promise = "G4 every read after a returned wait shows the final state"
	EarlyResultIsFinal   Promise = "G4 the same, at another node than a leader that returned it without a majority"
	KeyGivesOneCall      Promise = "G5 an idempotency key gives one call, and refuses another request"
	ExpiredCallStaysOnce Promise = "G5 an expired call stays finished, with at most one effect"
	OutageCommitsNothing Promise = "G7 nodes without a majority or their lock confirm nothing"
	ReadIsCommitted      Promise = "G7 a query returns committed data, at least as new as any earlier response"
	NoDoubt              Promise = "G8 no call is in doubt and no instance is fenced"
	SavedCallIsKnown     Promise = "G9 a saved call is known to every later request"
	RowsSurvive          Promise = "G9 each account has an unbroken sequence on one instance, also after a power loss"
	NoUnexpectedExit     Promise = "G9 no process exits by itself"
	OrderIsKept          Promise = "calls with one ordering key take effect in commit order"
	ResultHookCommits    Promise = "OnResult commits once, with the call's outcome"
	TimerFiresOnce       Promise = "a committed timer fires once, and any other never"
	StepIsSaved          Promise = "Do returns one result and key to all attempts of a run"
	SignalsArriveOnce    Promise = "signals arrive once and in order"
	ChildrenStandOnce    Promise = "a done parent has exactly the children that it saw"
	ChildIsCompensated   Promise = "each done child of an aborted parent is compensated once"
	AbortCommitsOnce     Promise = "OnAbort commits once for each started run that is not done"
	RedriveIsUnique      Promise = "a failed call has one re-drive, which repeats only what was undone"
)

// Promises lists all promises in the order of the report.
var Promises = []Promise{
	OneEffect, SavedIfCommitted, ResponseIsCommitted, CallEnds, OneFinalState, StateHasCause, CancelOutcomeIsTrue, CancelIsSaved, DisabledCancel,
	RevisionsIncrease, RevisionIsImmutable, OutcomeIsFinal, EarlyResultIsFinal, KeyGivesOneCall, ExpiredCallStaysOnce, OutageCommitsNothing,
	ReadIsCommitted, NoDoubt, SavedCallIsKnown, RowsSurvive, NoUnexpectedExit, OrderIsKept, ResultHookCommits, TimerFiresOnce, StepIsSaved,
	SignalsArriveOnce, ChildrenStandOnce, ChildIsCompensated, AbortCommitsOnce, RedriveIsUnique,
}

const maxPrintedViolations = 3

// Report holds the verdicts on any number of records. Its zero value is not valid; use NewReport.
type Report struct {
	CallCount, OperationCount int
	CheckCounts               map[Promise]int
	Violations                map[Promise][]string
	FaultCounts               map[string]int
	// Recoveries has, for each of Record.Kills, the time until every instance of the service had confirmed a new call.
	Recoveries []time.Duration
}

// NewReport returns a Report without records.
func NewReport() *Report {
	return &Report{CheckCounts: map[Promise]int{}, Violations: map[Promise][]string{}, FaultCounts: map[string]int{}}
}

// CheckRecord adds the verdicts on record.
func (r *Report) CheckRecord(record *history.Record) {
	c := &checker{Report: r, index: buildIndex(record)}
	r.CallCount += len(c.calls)
	r.OperationCount += len(record.Operations)
	for _, fault := range record.Faults {
		r.FaultCounts[fault.Name]++
	}
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		subject := c.calls[id]
		c.checkEffects(subject)
		c.checkFinalState(subject)
		c.checkReads(subject)
		c.checkCancels(subject)
		c.checkRun(subject)
	}
	for _, token := range slices.Sorted(maps.Keys(c.orders)) {
		c.checkOrder(c.orders[token])
	}
	c.checkAccounts()
	c.checkOrdering()
	c.checkNodes()
}

// CountViolations returns the number of violations of all promises.
func (r *Report) CountViolations() (count int) {
	for _, violations := range r.Violations {
		count += len(violations)
	}
	return count
}

// PrintVerdicts writes one line for each promise, and its first violations.
func (r *Report) PrintVerdicts(writer io.Writer) {
	fmt.Fprintf(writer, "%d calls, %d operations, faults: %v\n", r.CallCount, r.OperationCount, r.FaultCounts)
	for _, promise := range Promises {
		verdict, violations := "ok", r.Violations[promise]
		if len(violations) > 0 {
			verdict = fmt.Sprint("VIOLATED ", len(violations))
		} else if r.CheckCounts[promise] == 0 {
			verdict = "UNTESTED"
		}
		fmt.Fprintf(writer, "%-13s %9d  %s\n", verdict, r.CheckCounts[promise], promise)
		for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintln(writer, "   ", violation)
		}
	}
	if sorted := slices.Sorted(slices.Values(r.Recoveries)); len(sorted) > 0 {
		fmt.Fprintf(writer, "%-13s %9d  G11 time from a kill to a new call on every instance: median %v, maximum %v, target 2s\n",
			"measured", len(sorted), sorted[len(sorted)/2].Round(time.Millisecond), sorted[len(sorted)-1].Round(time.Millisecond))
	}
}

type checker struct {
	*Report
	*index
}

// expect counts one check of promise, and records a violation unless it holds.
func (c *checker) expect(promise Promise, holds bool, format string, arguments ...any) {
	c.CheckCounts[promise]++
	if !holds {
		c.Violations[promise] = append(c.Violations[promise], fmt.Sprintf(format, arguments...))
	}
}
