package protocol

import "slices"

// Mark returns a function that discards what is added to d from now on. It serves an application's savepoint, and
// can be called repeatedly until the function of an earlier Mark is. hasChanges reports whether it would discard anything.
func (d *Draft) Mark() (rollBack func(), hasChanges func() bool) {
	d.hasMark = true
	callCount, signalCount, inverseCount := len(d.calls), len(d.signals), len(d.inverses)
	hasChanges = func() bool {
		return len(d.calls) > callCount || len(d.signals) > signalCount || len(d.inverses) > inverseCount
	}
	rollBack = func() {
		d.wasRolledBack = true
		for _, inverse := range slices.Backward(d.inverses[inverseCount:]) {
			inverse()
		}
		d.calls, d.signals, d.inverses = slices.Delete(d.calls, callCount, len(d.calls)), d.signals[:signalCount], d.inverses[:inverseCount]
	}
	return rollBack, hasChanges
}

// setDraftEntry is the only way to change a map of d.
func setDraftEntry[K comparable, V any](d *Draft, entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	if d.hasMark {
		previous, existed := (*entries)[key]
		d.inverses = append(d.inverses, func() {
			if (*entries)[key] = previous; !existed {
				delete(*entries, key)
			}
		})
	}
	(*entries)[key] = value
}
