package analysis

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

// stallThreshold is the wait from which a call shows that an instance is stalled.
const stallThreshold = time.Second

// Stalls describes the instance that was stalled most.
type Stalls struct {
	// StalledShare is the share of the time in which the instance has had a majority for 2 s that lies in a wait of over 1 s of a call for it.
	// On several hosts, it is the worst that one host's calls show.
	StalledShare    float64 `json:"stalled_share"`
	StalledInstance string  `json:"stalled_instance,omitzero"`
	// StalledAtSeconds has the start and the end of the instance's longest stall.
	StalledAtSeconds [2]float64 `json:"stalled_at_seconds,omitzero"`
}

func (f *Stalls) mergeFigures(other Stalls) {
	if other.StalledShare > f.StalledShare {
		*f = other
	}
}

type stallAnalyzer struct {
	majorities *majorities
	measured   span
	// waits holds, by instance and by the other side of the calls, the waits above stallThreshold. The other side of a
	// call that its caller has yet to commit is "".
	waits map[string]map[string][]span
}

// visitCall charges the time before committedAt to the caller, and the wait from there to the callee.
func (a *stallAnalyzer) visitCall(call checker.Call, scheduledAt, committedAt time.Duration, waiting waitingCall) {
	a.addWait(call.Caller, "", span{scheduledAt, committedAt})
	if len(waiting.attempts) > 0 {
		// On several hosts, the first attempt can be missing.
		waiting.span = span{committedAt, min(slices.Min(waiting.attempts), waiting.end)}
	} else if !waiting.isShort {
		return
	}
	if call.Callee == "" {
		a.addWait(call.Caller, "", waiting.span)
	} else {
		a.addWait(call.Callee, call.Caller, waiting.span)
	}
}

func (a *stallAnalyzer) addWait(name, otherSide string, wait span) {
	const maxUnjoinedCount = 1024
	if wait.end-wait.start <= stallThreshold {
		return
	}
	if a.waits[name] == nil {
		a.waits[name] = make(map[string][]span)
	}
	waits := a.waits[name][otherSide]
	if waits = append(waits, wait); len(waits)%maxUnjoinedCount == 0 {
		waits = joinSpans(waits...)
	}
	a.waits[name][otherSide] = waits
}

func (a *stallAnalyzer) finishFigures() (worst Stalls) {
	for _, name := range slices.Sorted(maps.Keys(a.waits)) {
		var waits []span
		for otherSide, spans := range a.waits[name] {
			// A call also waits while its caller has no majority.
			waits = append(waits, joinSpans(spans...).intersectWith(a.majorities.getSettledTime(otherSide))...)
		}
		expected := a.majorities.getSettledTime(name).intersectWith(spanSet{a.measured})
		stalls := joinSpans(waits...).intersectWith(expected)
		if len(stalls) == 0 {
			continue
		}
		longest := slices.MaxFunc(stalls, func(a, b span) int { return int((a.end - a.start) - (b.end - b.start)) })
		worst.mergeFigures(Stalls{
			StalledShare: report.Divide(stalls.sumLengths().Seconds(), expected.sumLengths().Seconds()), StalledInstance: name,
			StalledAtSeconds: [2]float64{roundSeconds(longest.start), roundSeconds(longest.end)},
		})
	}
	return worst
}

func roundSeconds(duration time.Duration) float64 { return report.Divide(duration.Seconds(), 1) }
