package main

import (
	"slices"

	"github.com/gulmarfreight/callkernel"
)

func (k *checker) checkDetachedChild(c *call, result event) {
	if !c.IsDetached || c.has(callResolved) {
		return
	}
	parent, isEarlier := k.callsByToken[c.Parent], func(e event) bool { return e.Time.Before(result.Time) }
	if parent.countEvents(effectRow, isEarlier)+parent.countEvents(abortRow, isEarlier) > 0 {
		k.observe(detachedChildContinues, c.Token, result.Code != callkernel.CodeCancelled)
	}
}

func (k *checker) checkSameInstance(c *call) {
	if c.SameInstanceAs == "" {
		return
	}
	for _, attempt := range c.events[attemptStarted] {
		isOnSameInstance := func(row event) bool { return row.Instance == attempt.Instance }
		k.observe(sameInstanceHolds, c.Token, k.callsByToken[c.SameInstanceAs].countEvents(effectRow, isOnSameInstance) > 0)
	}
}

// checkConcurrencyLimit counts as observations only the attempts that reached the limit.
func (k *checker) checkConcurrencyLimit(c *call) {
	for _, work := range c.events[workStarted] {
		if work.WorkingCount >= concurrencyLimit {
			k.observe(concurrencyLimitHolds, c.Token, work.WorkingCount == concurrencyLimit)
		}
	}
}

// checkExpiry compares the first lookup that said expired with the row of the commit that closed c.
func (k *checker) checkExpiry(c *call) {
	if !c.has(lookupExpired) {
		return
	}
	expiry := c.events[lookupExpired][0]
	rows := slices.Concat(c.events[resultRow], c.events[fireRow], c.events[cancelRow])
	index := slices.IndexFunc(rows, func(row event) bool { return (row.Kind != cancelRow || row.Stopped) && row.Time.Before(expiry.Time) })
	// Concurrent lookups of one process can be recorded in either order.
	laterStatusCount := c.countEvents(statusSeen, func(e event) bool { return e.Process > expiry.Process })
	k.observe(onlyFinishedCallExpires, c.Token, index >= 0 && laterStatusCount == 0 && !c.has(lookupFailed))
	if index >= 0 {
		k.observe(retentionIsKept, c.Token, expiry.Time.Sub(rows[index].Time) >= expiry.Retention)
	}
}
