package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	// lastSignal ends the handler that receives it.
	lastSignal       = "end"
	uniqueTimerDelay = time.Second
	// scheduleMargin covers the start of the instance that owns the schedule, and its final shutdown.
	scheduleMargin = 10 * time.Second
)

func groupEvents[Key comparable](events []event, getKey func(event) Key) map[Key][]event {
	groups := map[Key][]event{}
	for _, e := range events {
		groups[getKey(e)] = append(groups[getKey(e)], e)
	}
	return groups
}

func getToken(e event) string { return e.Token }

func (k *checker) checkWorkflows() {
	for _, e := range k.instanceEvents[workflowFailed] {
		k.observe(signalsArriveInOrder, e.Token+": "+e.Value, false)
	}
	for _, e := range k.instanceEvents[queryFailed] {
		k.observe(queriesAreLinearizable, fmt.Sprintf("%s: %s: %s", e.Token, e.Code, e.Message), false)
	}
	k.checkSignals()
	k.checkTicks()
	k.checkRedrives()
	k.checkUniqueTimers()
}

// checkSignals relies on the rows of a database being recorded in the order of their commits.
func (k *checker) checkSignals() {
	effects, signals := groupEvents(k.instanceEvents[signalEffectRow], getToken), groupEvents(k.instanceEvents[signalRow], getToken)
	selections := groupEvents(k.instanceEvents[caseSelected], getToken)
	tokens := slices.Concat(slices.Collect(maps.Keys(signals)), slices.Collect(maps.Keys(effects)), slices.Collect(maps.Keys(selections)))
	for _, token := range slices.Compact(slices.Sorted(slices.Values(tokens))) {
		var expected []string
		for _, row := range signals[token] {
			if !slices.Contains(expected, lastSignal) {
				expected = append(expected, row.Value)
			}
		}
		k.observe(signalsArriveInOrder, token, len(effects[token]) == 1 && effects[token][0].Value == strings.Join(expected, " "))
		for _, repetitions := range groupEvents(selections[token], func(e event) int { return e.Attempt }) {
			if len(repetitions) > 1 {
				k.observe(selectionIsSaved, token, hasOneValue(repetitions))
			}
		}
	}
}

func (k *checker) checkRedrives() {
	var events []event
	for _, kind := range []eventKind{partRow, redriveRow, redriveEffectRow, redriveResultRow, redriveRepeated} {
		events = append(events, k.instanceEvents[kind]...)
	}
	for token, own := range groupEvents(events, getToken) {
		kinds := groupEvents(own, func(e event) eventKind { return e.Kind })
		results := kinds[redriveResultRow]
		hasOneRedrive := len(kinds[redriveRow]) == 1 && len(results) == 1 && hasOneValue(slices.Concat(kinds[redriveRow], results, kinds[redriveRepeated]))
		isDone := hasOneRedrive && results[0].State == callkernel.StateDone && len(kinds[redriveEffectRow]) == 1
		k.observe(redriveContinuesRun, token, isDone && len(kinds[partRow]) == 1)
		for _, e := range kinds[redriveRepeated] {
			k.observe(searchFindsCalls, token, e.Message == fmt.Sprint([]string{e.CallID.String(), e.Value}))
		}
	}
}

// checkTicks expects a tick for each second between the first and the last one, and for each second of the load.
func (k *checker) checkTicks() {
	ticks := groupEvents(k.instanceEvents[tickRow], func(row event) int64 { return row.Since.Unix() })
	seconds := slices.Collect(maps.Keys(ticks))
	// Ticks follow a clock that steps, and the record does not.
	if len(k.calls) > 0 && k.faultCounts[clockStepFaultName] == 0 {
		first, last := k.calls[0].plannedAt.Add(scheduleMargin), k.getLoadEndTime().Add(-scheduleMargin)
		if !first.After(last) {
			seconds = append(seconds, first.Unix(), last.Unix())
		}
	}
	if len(seconds) == 0 {
		return
	}
	for second, last := slices.Min(seconds), slices.Max(seconds); second <= last; second++ {
		k.observe(tickFiresOnce, fmt.Sprintf("%s has %d effects", time.Unix(second, 0).UTC(), len(ticks[second])), len(ticks[second]) == 1)
	}
}

// getLoadEndTime returns when a client planned its last call. Handlers also make calls in serveMode, which declares no schedule.
func (k *checker) getLoadEndTime() time.Time {
	for _, c := range slices.Backward(k.calls) {
		if !c.isMadeByHandler() {
			return c.plannedAt
		}
	}
	return time.Time{}
}

// checkUniqueTimers compares each Set that returned a new id with the first Set of the timer before it.
func (k *checker) checkUniqueTimers() {
	fires := groupEvents(k.instanceEvents[uniqueFireRow], func(row event) string { return row.Value })
	for _, sets := range groupEvents(k.instanceEvents[uniqueSetRow], func(row event) string { return row.Instance }) {
		var first event
		for _, set := range sets {
			isNew, rows := set.Value != first.Value, fires[set.Value]
			isEarly := isNew && set.Time.Sub(first.Since) < uniqueTimerDelay
			hasFired := len(rows) > 0 && rows[0].Time.Before(set.Time)
			k.observe(uniqueTimerHolds, set.Value, len(rows) == 1 && (!isEarly && !hasFired || k.faultCounts[clockStepFaultName] > 0))
			if isNew {
				first = set
			}
		}
	}
}
