package protocol

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var searchLargeModels = flag.Bool("large-models", false, "also search the models that take minutes")

// model bounds a search. Every message that was ever sent can be delivered at any time and any
// number of times, or never, which covers loss, duplication, reordering and replay. Each side may
// restart once.
type model struct {
	name           string
	handlerKind    FunctionKind
	calls, cancels int
	// isReduced takes three choices away: hooks run, acks leave and refusals arrive at once.
	isReduced bool
	isLarge   bool
	// takeovers, unless 0, enables early results, and replaces the caller's restart.
	takeovers int
}

// searchState is a testPair with what its path has used of the model's bounds.
type searchState struct {
	*testPair

	cancelCount    int
	restartCounts  [2]int
	deposedLeaders []leaderView
}

type searchAction struct {
	name  string
	apply func(*searchState)
}

func TestExhaustiveSearch(t *testing.T) {
	for _, bounds := range []model{
		{name: "one short call, two cancels", handlerKind: ShortHandler, calls: 1, cancels: 2},
		{name: "one long call, two cancels, reduced", handlerKind: LongHandler, calls: 1, cancels: 2, isReduced: true},
		{name: "two short calls, reduced", handlerKind: ShortHandler, calls: 2, isReduced: true},
		{name: "early results, one cancel, one takeover", handlerKind: ShortHandler, calls: 1, cancels: 1, takeovers: 1},
		{name: "early results, two takeovers", handlerKind: ShortHandler, calls: 1, takeovers: 2, isLarge: true},
		{name: "early results, one long call, reduced", handlerKind: LongHandler, calls: 1, takeovers: 1, isReduced: true, isLarge: true},
		{name: "one long call, two cancels", handlerKind: LongHandler, calls: 1, cancels: 2, isLarge: true},
		{name: "two short calls", handlerKind: ShortHandler, calls: 2, isLarge: true},
		{name: "two short calls, one cancel, reduced", handlerKind: ShortHandler, calls: 2, cancels: 1, isReduced: true, isLarge: true},
	} {
		t.Run(bounds.name, func(t *testing.T) {
			if bounds.isLarge && !*searchLargeModels || testing.Short() {
				t.Skip("needs -large-models, or a run without -short")
			}
			t.Parallel()
			bounds.search(t)
		})
	}
}

// search visits the states breadth first. Machines cannot be copied, so it replays each path.
func (b model) search(t *testing.T) {
	visited, outcomes := map[string]bool{}, map[base.State]bool{}
	hasTakenOverBeforeCommit := false
	var paths queue[[]searchAction]
	for paths.push(nil); paths.length() > 0; {
		path := paths.pop()
		state := b.replay(path)
		fingerprint := state.computeFingerprint()
		for _, action := range b.listActions(state) {
			next := append(slices.Clip(path), action)
			b.applyAction(state, action)
			requireNoViolation(t, state, next)
			reached := state.computeFingerprint()
			if reached == fingerprint {
				continue
			}
			if !visited[reached] {
				visited[reached] = true
				paths.push(next)
				hasTakenOverBeforeCommit = hasTakenOverBeforeCommit || slices.ContainsFunc(state.calls, func(call *testCall) bool {
					return call.returned.State != 0 && !call.callerState.IsFinal() && state.caller.machine.early.table.isInherited(call.id)
				})
				state.inFlight = nil // Liveness must not depend on any message sent so far.
				state.settle()
				requireNoViolation(t, state, next)
				for _, call := range state.calls {
					outcomes[call.callerState] = true
				}
			}
			state = b.replay(path)
		}
	}
	t.Logf("%d states", len(visited))
	require.True(t, outcomes[base.StateDone])
	require.Equal(t, b.takeovers > 0, hasTakenOverBeforeCommit)
	require.Equal(t, b.cancels > 0, outcomes[base.StateCancelled])
}

func requireNoViolation(t *testing.T, state *searchState, path []searchAction) {
	if state.violation == nil {
		return
	}
	for _, action := range path {
		t.Log(action.name)
	}
	t.Fatal(state.violation)
}

func (b model) replay(path []searchAction) *searchState {
	state := &searchState{testPair: startTestPair(&testPair{handlerKind: b.handlerKind, hasEarlyResults: b.takeovers > 0})}
	for _, action := range path {
		b.applyAction(state, action)
	}
	return state
}

func (b model) applyAction(state *searchState, action searchAction) {
	action.apply(state)
	if !b.isReduced {
		return
	}
	state.caller.machine.scheduleFlush(state.caller.getSession())
	state.runJobs(state.caller, b.calls)
	isRefusal := func(message sentMessage) bool { return strings.HasPrefix(message.text, "Refusal") }
	if index := slices.IndexFunc(state.sent, isRefusal); index >= 0 {
		state.deliverMessage(index)
		state.sent = slices.DeleteFunc(state.sent, isRefusal)
	}
}

func (b model) listActions(state *searchState) (actions []searchAction) {
	add := func(isEnabled bool, name string, apply func(*searchState)) {
		if isEnabled {
			actions = append(actions, searchAction{name, apply})
		}
	}
	add(len(state.calls) < b.calls, "call", (*searchState).startCall)
	add(true, "run callee", func(s *searchState) { s.runJobs(s.callee, 1) })
	add(true, "run caller", func(s *searchState) { s.runJobs(s.caller, 1) })
	add(true, "save released runs", func(s *searchState) { s.commit(s.callee, s.callee.machine.forceCommit) })
	for side, n := range state.listNodes() {
		add(state.restartCounts[side] < [...]int{max(b.takeovers, 1), 1}[side], "restart "+n.name, func(s *searchState) { s.restartSide(side) })
	}
	if b.takeovers > 0 {
		b.listEarlyResultActions(state, add)
	}
	for index, call := range state.calls {
		suffix, hasAttempt := fmt.Sprint(" ", index+1), state.callee.attempts[call.id] != nil
		add(state.cancelCount < b.cancels, "cancel"+suffix, func(s *searchState) {
			s.cancelCount++
			s.cancelCall(s.calls[index])
		})
		add(hasAttempt, "disable-cancel"+suffix, func(s *searchState) { s.disableCancel(s.calls[index]) })
		add(hasAttempt, "finish"+suffix, func(s *searchState) { s.finishAttempt(s.calls[index], nil) })
	}
	for _, text := range state.listMessageTexts() {
		add(true, "deliver "+text, func(s *searchState) {
			s.deliverMessage(slices.IndexFunc(s.sent, func(message sentMessage) bool { return message.text == text }))
		})
	}
	return actions
}

func (s *searchState) restartSide(side int) {
	restarted := s.listNodes()[side]
	if s.restartCounts[side]++; s.hasEarlyResults && restarted == s.caller {
		s.deposedLeaders = append(s.deposedLeaders, s.getCurrentLeader())
	}
	s.restart(restarted)
}

func (s *searchState) listNodes() [2]*testNode { return [...]*testNode{s.caller, s.callee} }

func (s *searchState) listMessageTexts() (texts []string) {
	for _, message := range s.sent {
		texts = append(texts, message.text)
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// computeFingerprint describes everything that decides what can happen next. It leaves out record
// ids, revisions and timing.
func (s *searchState) computeFingerprint() string {
	var text strings.Builder
	fmt.Fprint(&text, s.restartCounts, s.listMessageTexts())
	for _, call := range s.calls {
		record := s.caller.storage.calls[call.id.Counter]
		fmt.Fprint(&text, "|", record.State, record.Phase, record.RunCounter, record.CancelCount, record.CancelCode, call.hookCount,
			call.calleeState, s.callee.attempts[call.id] != nil)
		if c := s.caller.machine.calls[call.id.Counter]; c != nil {
			fmt.Fprint(&text, c.delivery.sentOn != nil, c.delivery.sentCancel, c.delivery.cancelReceived)
		}
		if s.hasEarlyResults {
			text.WriteString(s.describeEarlyResults(call))
		}
	}
	for _, stored := range listByKey(s.callee.storage.runs) {
		fmt.Fprint(&text, "|", stored.Sequence, stored.Counter, stored.CancelNumber, stored.CancelDisabled)
		if r := s.callee.machine.runs[stored.ID]; r != nil {
			fmt.Fprint(&text, " ", r.sentCounter, r.ackedCounter, r.announced)
		}
	}
	waitingAcks := map[string]bool{}
	for _, ack := range s.caller.getSession().outbox.ListDelayedAcks() {
		waitingAcks[describeMessage(&ack)] = true
	}
	fmt.Fprint(&text, listKeys(waitingAcks))
	return text.String()
}
