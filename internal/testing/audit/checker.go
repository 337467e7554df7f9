package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// call is everything that the record holds about one token.
type call struct {
	*plan
	caller string
	// callerNode ran caller when the call was planned.
	callerNode string
	plannedAt  time.Time
	events     map[eventKind][]event
}

func (c *call) has(kind eventKind) bool { return len(c.events[kind]) > 0 }

func (c *call) countEvents(kind eventKind, matches func(event) bool) (count int) {
	for _, observed := range c.events[kind] {
		if matches(observed) {
			count++
		}
	}
	return count
}

func isLost(row event) bool { return row.Lost }
func isKept(row event) bool { return !row.Lost }

func (c *call) isReported(lists ...string) bool {
	return c.countEvents(callReported, func(entry event) bool { return slices.Contains(lists, entry.Value) }) > 0
}

// getResult returns the last row of OnResult, or the zero event.
func (c *call) getResult() (result event) {
	if rows := c.events[resultRow]; len(rows) > 0 {
		return rows[len(rows)-1]
	}
	return result
}

type processID struct {
	instance string
	process  int
}

func (e event) getProcessID() processID { return processID{e.Instance, e.Process} }

type checker struct {
	report
	// calls is in the order in which they were planned.
	calls        []*call
	callsByToken map[string]*call
	tokensByID   map[callkernel.CallID]string
	// instanceEvents holds the events that belong to no call.
	instanceEvents map[eventKind][]event
	// routingOwners holds the instance of each routing key.
	routingOwners map[string]string
	// queues holds the calls that have an ordering key, in the order of calls.
	queues   map[queueID][]*call
	rowTimes map[processID][]time.Time
	removals []*removal
	// takeovers holds the instanceTakenOver events of each instance.
	takeovers map[string][]event
}

func checkRecord(events []event) *report {
	k := &checker{
		report: report{faultCounts: map[string]int{}}, callsByToken: map[string]*call{}, tokensByID: map[callkernel.CallID]string{},
		instanceEvents: map[eventKind][]event{}, routingOwners: map[string]string{}, queues: map[queueID][]*call{},
		rowTimes: map[processID][]time.Time{}, takeovers: map[string][]event{},
	}
	events = k.removeDeposedExecutions(events)
	k.indexEvents(events)
	k.checkInstances(events)
	k.checkRemovals(events)
	k.checkKeyBatches()
	k.checkRegisters()
	k.checkTakeovers()
	k.checkWorkflows()
	k.checkEarlyResults()
	k.checkWaits()
	k.checkOperations()
	for _, c := range k.calls {
		previousCount := k.violationCount
		k.checkCall(c)
		keepsPromises := k.violationCount == previousCount
		k.checkUpgrade(c, keepsPromises)
		if k.hasEventBetween(c.callerNode, clockStepped, c.plannedAt, c.getResult().Time) {
			k.observe(clockStepIsHarmless, c.Token, keepsPromises)
		}
	}
	k.callCount = len(k.calls)
	return &k.report
}

func (k *checker) indexEvents(events []event) {
	for _, e := range events {
		if e.Kind == callPlanned && k.callsByToken[e.Token] == nil {
			c := &call{plan: e.Plan, caller: e.Instance, callerNode: e.getNode(), plannedAt: e.Time, events: map[eventKind][]event{}}
			k.calls, k.callsByToken[e.Token] = append(k.calls, c), c
			if c.OrderingKey != "" {
				k.queues[c.getQueueID()] = append(k.queues[c.getQueueID()], c)
			}
		}
		if e.Kind == runStarted {
			k.topology = topology(e.Value)
		}
		if id := e.getProcessID(); e.Kind.isRow() {
			k.rowTimes[id] = append(k.rowTimes[id], e.Time)
		}
		if !e.CallID.IsZero() {
			k.tokensByID[e.CallID] = cmp.Or(k.tokensByID[e.CallID], e.Token)
		}
	}
	for _, e := range events {
		if c := k.callsByToken[cmp.Or(e.Token, k.tokensByID[e.CallID])]; c != nil {
			c.events[e.Kind] = append(c.events[e.Kind], e)
			if e.Kind == callRow || e.Kind == resultRow && c.IsSubmitted { // An execution that did not commit can have planned a follow-up elsewhere.
				c.caller = e.Instance
			}
		} else {
			k.instanceEvents[e.Kind] = append(k.instanceEvents[e.Kind], e)
		}
	}
}

// checkInstances checks that an instance stops if and only if its database has lost commits or
// belongs to a newer release.
func (k *checker) checkInstances(events []event) {
	isOutdated, isFenced, isDowngraded := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, e := range events {
		switch e.Kind {
		case faultStarted:
			k.faultCounts[e.Value]++
		case clockStepped:
			k.faultCounts[clockStepFaultName]++
		case diskReplaced:
			isOutdated[e.Instance], isFenced[e.Instance] = true, false
		case diskRecovered:
			k.observe(oldDatabaseIsFenced, e.Instance+" was not fenced", isFenced[e.Instance])
			isOutdated[e.Instance] = false
		case downgradeStarted:
			isDowngraded[e.Instance] = true
		case instanceStopped, processFailed:
			if isDowngraded[e.Instance] {
				k.observe(downgradeIsRefused, e.Instance+": "+e.Value, e.Code == callkernel.CodeUnsupportedVersion)
				isDowngraded[e.Instance] = false
				continue
			}
			isFenced[e.Instance] = e.Code == callkernel.CodeFenced
			k.observe(restartNeedsNoOperator, e.Instance+": "+e.Value, isOutdated[e.Instance])
		case instanceActive, attemptStarted, abortStarted, statusSeen:
			if isOutdated[e.Instance] {
				k.observe(oldDatabaseIsFenced, e.Instance+": "+string(e.Kind), false)
			} else if e.Kind == instanceActive && e.Process > 1 {
				k.observe(restartNeedsNoOperator, e.Instance, true)
			}
		}
	}
}

// countInstanceEvents counts the events of instance that happened after since.
func (k *checker) countInstanceEvents(instance string, kind eventKind, since time.Time) (count int) {
	for _, e := range k.instanceEvents[kind] {
		if e.Instance == instance && e.Time.After(since) {
			count++
		}
	}
	return count
}

func (k *checker) hasEventBetween(instance string, kind eventKind, start, end time.Time) bool {
	return k.countInstanceEvents(instance, kind, start) > k.countInstanceEvents(instance, kind, end)
}

func (k *checker) losesDisk(instance string, since time.Time) bool {
	return k.countInstanceEvents(instance, diskRecovered, since) > 0
}

func (k *checker) hasFault(instance string, at time.Time) bool {
	return k.countInstanceEvents(instance, faultEnded, at) > k.countInstanceEvents(instance, faultStarted, at)
}

// precedesPowerLoss reports whether instance lost its page cache too soon after at for writeback.
func (k *checker) precedesPowerLoss(instance string, at time.Time) bool {
	return k.hasEventBetween(instance, cacheDropped, at, at.Add(2*time.Second))
}
