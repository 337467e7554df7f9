package checker

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestEachKindOfLostCommitIsCounted(t *testing.T) {
	for name, events := range map[string][]Event{
		"call":              removeKinds(buildDoneCall(), KindCallRow),
		"cancel":            removeKinds(buildCancelledCall(), KindCancelRow),
		"effect":            removeKinds(buildDoneCall(), KindEffectRow),
		"unobserved effect": removeKinds(buildDoneCall(), KindEffectRow, KindRunEnded),
	} {
		history := completeEvents(events)
		assert.EqualValues(t, 1, Merge(checkHistory(t, history, Options{})).LostCommits, name)
		assert.Positive(t, Merge(checkPerMachine(t, history)...).LostCommits, name)
	}
}

func TestLossOfAReplicaExcusesNothing(t *testing.T) {
	for name, events := range map[string][]Event{
		"in doubt":    slices.Insert(buildDoneCall(), 3, Event{Kind: KindStatus, State: base.StateInDoubt}),
		"two effects": buildDoneCall(Event{Kind: KindEffectRow, Digest: testDigest}),
		"second run":  buildDoneCall(Event{Kind: KindRunEnded, State: base.StateDone, Number: 6}),
	} {
		options := Options{Losses: []Loss{{Instance: calleeName, To: 1_000_000, Undetected: true}}}
		require.NoError(t, Merge(checkHistory(t, completeEvents(events), options)).Err(), name)
		options.IsReplicated = func(instance string) bool { return instance == calleeName }
		require.Positive(t, Merge(checkHistory(t, completeEvents(events), options)).ViolationCount, name)
	}
}

// checkAfterTakeovers checks history as if both instances had moved to the next host after their last observation.
// received are the results that the caller recorded after its move.
func checkAfterTakeovers(t *testing.T, history History, received ...Event) Report {
	t.Helper()
	var summaries []Summary
	for hostIndex, heldName := range []string{"", callerName, calleeName} {
		checker, confirmed, stored := New(""), make(EpochTotals), make(EpochTotals)
		for _, event := range history {
			if isRow := event.Kind >= KindCallRow; isRow && event.Instance == heldName {
				stored.CountStoredCalls(checker).Record(event)
			} else if !isRow && plannedHosts[event.Instance] == hostIndex {
				confirmed.CountConfirmedCalls(checker).Record(event)
			}
		}
		if heldName == callerName {
			new(completeEvents(received)).Replay(checker)
		}
		summary, err := checker.Check(Options{Hosts: &Hosts{
			Index: hostIndex, Planned: plannedHosts, Local: map[string]bool{heldName: true},
			PartlyObserved: map[string]bool{callerName: true, calleeName: true},
		}})
		require.NoError(t, err)
		summary.ConfirmedCalls, summary.StoredCalls = confirmed, stored
		encoded, err := json.Marshal(summary)
		require.NoError(t, err)
		summaries = append(summaries, Summary{})
		require.NoError(t, json.Unmarshal(encoded, &summaries[hostIndex]))
	}
	return Merge(summaries...)
}

func TestInstancesThatMovedBetweenHostsAreStillChecked(t *testing.T) {
	cancelled := buildCancelledCall(Event{Kind: KindResultRow, State: base.StateCancelled})
	require.NoError(t, checkAfterTakeovers(t, completeEvents(cancelled)).Err())
	require.NoError(t, checkAfterTakeovers(t, completeEvents(cancelled), Event{Kind: KindRunEnded, State: base.StateCancelled}).Err())
	require.ErrorContains(t, checkAfterTakeovers(t, completeEvents(cancelled), Event{Kind: KindRunEnded, State: base.StateFailed}).Err(),
		"the callee has state failed")
	require.ErrorContains(t, checkAfterTakeovers(t, completeEvents(append(cancelled, Event{Kind: KindEffectRow}))).Err(), "callee has state done")
	require.ErrorContains(t, checkAfterTakeovers(t, completeEvents(buildDoneCall(Event{Kind: KindStatus, State: base.StateInDoubt}))).Err(), "in doubt")

	history := buildManyCalls(1000, func(int) bool { return true })
	require.NoError(t, checkAfterTakeovers(t, history).Err())
	// These calls vanish from both sides, so only their confirmations show the loss.
	isLostRow := func(event Event) bool { return event.Kind >= KindCallRow && event.CallID.Counter > 997 }
	report := checkAfterTakeovers(t, slices.DeleteFunc(slices.Clone(history), isLostRow))
	require.ErrorContains(t, report.Err(), "confirmed 1000 calls up to this one, but its successor has 997")
	assert.EqualValues(t, 3, report.LostCommits)
	require.ErrorContains(t, checkAfterTakeovers(t, removeKinds(history, KindEffectRow)).Err(), "hosts whose instances have moved disagree")
}
