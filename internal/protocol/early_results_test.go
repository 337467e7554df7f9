package protocol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file adds early results to the exhaustive search. A restart of the caller is then a takeover: its earlier machines commit
// nothing, but still receive messages and return results.

// leaderView is what a network task of one of the caller's machines holds.
type leaderView struct {
	table *EarlyResultTable
	conn  base.Conn
}

func (p *testPair) getCurrentLeader() leaderView {
	return leaderView{table: p.caller.machine.GetEarlyResults(), conn: p.caller.getSession().conn}
}

// offerStatus passes the status with text to the network task of leader, and lets Wait return if that defers it.
func (p *testPair) offerStatus(leader leaderView, text string) {
	frame := p.sent[slices.IndexFunc(p.sent, func(message sentMessage) bool { return message.text == text })].frame
	status := frame.Messages[0].(*wire.Status)
	if isDeferred, _ := leader.table.DeferOutcome(leader.conn, frame.Header, status, p.now.Monotonic); !isDeferred {
		return
	}
	call := p.calls[p.getCallNumber(status.CallID)-1]
	p.require(leader.table.ReadOutcome(call.id, &call.returned), "a deferred outcome cannot be read")
	p.observeStates()
}

// checkReturnedOutcome treats a returned Wait as a final revision (G4), which the commit has to repeat (G2, G3).
func (p *testPair) checkReturnedOutcome(call *testCall, stored *record.CallRecord) {
	returned := &call.returned
	switch {
	case returned.State == 0:
	case stored.State.IsFinal():
		p.require(stored.State == returned.State && stored.StoppedBy == returned.StoppedBy && fmt.Sprint(stored.Error) == fmt.Sprint(returned.Error),
			"the committed outcome differs from the returned one")
	default:
		p.require(returned.State == call.calleeState, "the returned outcome is not the callee's")
		p.require(p.caller.machine.GetEarlyResults().IsUnconfirmed(stored), "a read shows an open call after Wait has returned its outcome")
	}
}

func (b model) listEarlyResultActions(state *searchState, add func(isEnabled bool, name string, apply func(*searchState))) {
	clearMarks := func(s *searchState) { s.caller.machine.clearOwnMarks(s.now.Monotonic) }
	add(true, "commit outcomes", func(s *searchState) { s.commit(s.caller, s.caller.machine.ApplyDeferredOutcomes) })
	add(true, "roll outcomes back", func(s *searchState) {
		s.failNextCommit = true
		s.commit(s.caller, s.caller.machine.ApplyDeferredOutcomes)
	})
	add(true, "clear marks", func(s *searchState) { s.commit(s.caller, func() { clearMarks(s) }) })
	add(state.restartCounts[0] < b.takeovers, "hand over", func(s *searchState) {
		s.commit(s.caller, s.caller.machine.FinishShutdown)
		s.restartSide(0)
	})
	for _, text := range state.listMessageTexts() {
		if !strings.HasPrefix(text, "Status") {
			continue
		}
		add(true, "offer "+text, func(s *searchState) { s.offerStatus(s.getCurrentLeader(), text) })
		add(true, "clear marks, and before that commit offer "+text, func(s *searchState) {
			s.commit(s.caller, func() {
				clearMarks(s)
				s.offerStatus(s.getCurrentLeader(), text)
			})
		})
		for index := range state.deposedLeaders {
			add(true, fmt.Sprintf("offer to deposed leader %d: %s", index, text), func(s *searchState) { s.offerStatus(s.deposedLeaders[index], text) })
		}
	}
}

// describeEarlyResults is part of the fingerprint.
func (s *searchState) describeEarlyResults(call *testCall) string {
	text := fmt.Sprint(s.caller.storage.calls[call.id.Counter].AllowsEarlyResult, call.returned.State)
	for _, leader := range append(slices.Clip(s.deposedLeaders), s.getCurrentLeader()) {
		permit := leader.table.permits[call.id.Counter]
		if text += fmt.Sprint(leader.table.isInherited(call.id), len(leader.table.deferred)); permit != nil {
			text += fmt.Sprint(permit.session != nil, permit.cancelCode)
		}
	}
	return text
}
