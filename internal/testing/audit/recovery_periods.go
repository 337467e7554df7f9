package main

import "slices"

// mayHaveLostSharedCalls reports whether peer has lost a disk, and keptRows, those of a recovering database, have no result of a call
// that peer ran after its latest loss. Only then may a recovery report that peer cannot account for a period.
func mayHaveLostSharedCalls(events []event, peer string, keptRows []event) (hasLostDisk bool) {
	isPlanned, isAttempted := map[string]bool{}, map[string]bool{}
	for _, e := range events {
		switch {
		case e.Kind == diskReplaced && e.Instance == peer:
			hasLostDisk = true
			clear(isPlanned)
			clear(isAttempted)
		case e.Kind == callPlanned && !e.Plan.isMadeByHandler(): // A handler plans its calls again in each attempt.
			isPlanned[e.Token] = true
		case e.Kind == attemptStarted && e.Instance == peer:
			isAttempted[e.Token] = isPlanned[e.Token]
		}
	}
	return hasLostDisk && !slices.ContainsFunc(keptRows, func(row event) bool { return row.Kind == resultRow && isAttempted[row.Token] })
}
