package protocol

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

var (
	testMethod       = base.MethodName{Service: "callee", Name: "work"}
	testDirectory, _ = directory.New(
		directory.Instance{Name: "caller", Service: "caller", Address: "127.0.0.1:1"},
		directory.Instance{Name: "callee", Service: "callee", Address: "127.0.0.1:2"},
	)
)

// testPair is a caller and a callee whose every step a test chooses. The scripts and the exhaustive
// search share it, and it checks the guarantees after each commit.
type testPair struct {
	caller, callee *testNode
	handlerKind    FunctionKind
	// hasEarlyResults gives both sides replicas, and the caller no hook.
	hasEarlyResults bool
	now             base.Instant
	// control holds connection events and messages that need no choice.
	control queue[func()]
	// sent holds every message about a call, and inFlight the indexes of the undelivered ones.
	sent           []sentMessage
	inFlight       []int
	calls          []*testCall
	failNextCommit bool

	log       *strings.Builder // nil discards
	violation error
}

type sentMessage struct {
	to    *testNode
	frame wire.Frame
	text  string
}

// testCall is what the application has seen of a call.
type testCall struct {
	id                       base.CallID
	callerState, calleeState base.State
	revision                 uint64
	effectCount, hookCount   int
	cancelDisabled           bool
	// returned is the outcome that a Wait has returned before its commit, or zero.
	returned record.CallRecord
}

func newTestPair(handlerKind FunctionKind) *testPair {
	return startTestPair(&testPair{handlerKind: handlerKind})
}

func startTestPair(p *testPair) *testPair {
	p.now = base.Instant{Wall: 1, Monotonic: 1}
	p.caller = &testNode{pair: p, name: "caller", storage: newMemoryStorage("caller", 1)}
	p.callee = &testNode{pair: p, name: "callee", storage: newMemoryStorage("callee", 2), other: p.caller}
	p.caller.other = p.callee
	p.caller.start()
	p.callee.start()
	p.runControl()
	return p
}

func (p *testPair) runControl() {
	for p.control.length() > 0 {
		p.control.pop()()
	}
}

// commit runs input in one cycle of n, and reports whether that committed.
func (p *testPair) commit(n *testNode, input func()) bool {
	willCommit := !p.failNextCommit
	n.runCycle(input)
	p.runControl()
	return willCommit
}

func (p *testPair) startCall() {
	p.commit(p.caller, func() {
		var draft Draft
		id, err := p.caller.machine.DraftCall(&draft, &CallRequest{Method: testMethod})
		p.require(err == nil, "DraftCall: %v", err)
		p.caller.machine.ApplyDraft(&draft)
		if !p.failNextCommit {
			p.calls = append(p.calls, &testCall{id: id})
		}
	})
}

func (p *testPair) cancelCall(call *testCall) {
	p.commit(p.caller, func() {
		var draft Draft
		_, err := p.caller.machine.DraftCancel(&draft, call.id)
		p.require(err == nil, "DraftCancel: %v", err)
		p.caller.machine.ApplyDraft(&draft)
	})
}

// deliverMessage delivers sent[index] on the current connection, however old the message is.
func (p *testPair) deliverMessage(index int) {
	p.inFlight = slices.DeleteFunc(p.inFlight, func(other int) bool { return other == index })
	message := p.sent[index]
	if s := message.to.getSession(); s != nil {
		p.commit(message.to, func() { message.to.machine.HandleFrame(s.conn, message.frame) })
	}
}

// runJobs runs up to limit handlers or hooks of n in one transaction.
func (p *testPair) runJobs(n *testNode, limit int) {
	p.commit(n, func() {
		for _, id := range n.runJobs(limit) {
			if call := p.calls[p.getCallNumber(id)-1]; p.failNextCommit {
				continue
			} else if n == p.callee {
				call.effectCount++
			} else {
				call.hookCount++
			}
		}
	})
}

// actAsAttempt commits change for the attempt of call, unless that is fenced.
func (p *testPair) actAsAttempt(call *testCall, change func(*Attempt)) (hasCommitted bool) {
	return p.commit(p.callee, func() {
		attempt := p.callee.attempts[call.id]
		if err := p.callee.machine.CheckAttempt(attempt); err != nil {
			p.logf("callee: the attempt of call %d is fenced: %s", p.getCallNumber(call.id), base.GetCode(err))
			return
		}
		change(attempt)
	})
}

func (p *testPair) disableCancel(call *testCall) {
	p.actAsAttempt(call, func(attempt *Attempt) {
		p.callee.machine.DisableCancel(attempt)
		call.cancelDisabled = call.cancelDisabled || !p.failNextCommit
	})
}

func (p *testPair) finishAttempt(call *testCall, err error) {
	if p.actAsAttempt(call, func(attempt *Attempt) {
		p.callee.machine.FinishAttempt(attempt, nil, err)
		if err == nil && !p.failNextCommit {
			call.effectCount++
		}
	}) {
		p.commit(p.callee, func() { p.callee.machine.ReleaseAttempt(p.callee.attempts[call.id]) })
		delete(p.callee.attempts, call.id)
	}
}

func (p *testPair) restart(n *testNode) {
	n.crash()
	n.start()
	p.runControl()
}

func (p *testPair) advanceTime(duration time.Duration) {
	p.now = base.Instant{Wall: p.now.Wall.Add(duration), Monotonic: p.now.Monotonic + duration}
	p.commit(p.caller, func() {})
	p.commit(p.callee, func() {})
}

// settle runs without faults until nothing is open on either side, and requires that to happen.
func (p *testPair) settle() {
	for range 100 {
		for len(p.inFlight) > 0 {
			p.deliverMessage(p.inFlight[0])
		}
		p.runJobs(p.callee, math.MaxInt)
		p.runJobs(p.caller, math.MaxInt)
		for _, call := range p.calls {
			if p.callee.attempts[call.id] != nil {
				p.finishAttempt(call, nil)
			}
		}
		if len(p.inFlight) > 0 {
			continue
		}
		if p.isSettled() {
			return
		}
		p.advanceTime(time.Second)
	}
	p.require(false, "the pair did not settle")
}

func (p *testPair) isSettled() bool {
	return len(p.caller.machine.calls)+len(p.callee.machine.runs) == 0 &&
		!slices.ContainsFunc(p.calls, func(call *testCall) bool { return call.hookCount == 0 && !p.hasEarlyResults })
}

// observeStates checks the committed state of both sides against G1 to G4.
func (p *testPair) observeStates() {
	for index, call := range p.calls {
		record, calleeState := p.caller.storage.calls[call.id.Counter], p.callee.storage.runStates[call.id]
		if calleeState != call.calleeState {
			p.logf("callee: call %d is %s, effects=%d", index+1, calleeState, call.effectCount)
			p.require(!call.calleeState.IsFinal(), "the callee changed a final state")
		}
		if record.State != call.callerState {
			p.logf("caller: call %d is %s, stopped_by=%d", index+1, record.State, record.StoppedBy)
			p.require(!call.callerState.IsFinal(), "the caller changed a final state")
			p.require(record.Revision > call.revision, "the state changed without the revision")
		}
		p.require(record.Revision >= call.revision, "the revision decreased")
		call.callerState, call.calleeState, call.revision = record.State, calleeState, record.Revision

		p.require(call.effectCount <= 1 && call.hookCount <= 1, "an effect or a hook committed twice")
		p.require((call.effectCount == 1) == (calleeState == base.StateDone), "the effect and the callee's state differ")
		p.require(!record.State.IsFinal() || record.State == calleeState || record.Channel == 0, "the final states differ")
		p.require((record.StoppedBy != 0) == (record.State == base.StateCancelled), "a cancel's outcome contradicts the state")
		p.require(calleeState != base.StateCancelled || record.CancelCount > 0 && !call.cancelDisabled, "a call was wrongly cancelled")
		p.checkReturnedOutcome(call, &record)
	}
	for _, n := range []*testNode{p.caller, p.callee} {
		p.require(n.machine == nil || n.machine.GetMode() != base.ModeFenced, "an intact database was fenced")
	}
}

func (p *testPair) getCallNumber(id base.CallID) int {
	return 1 + slices.IndexFunc(p.calls, func(call *testCall) bool { return call.id == id })
}

func (p *testPair) recordMessage(message sentMessage) {
	p.inFlight, p.sent = append(p.inFlight, len(p.sent)), append(p.sent, message)
	p.logf("message %d to %s: %s", len(p.sent), message.to.name, message.text)
}

// describeCallerEpoch distinguishes the answers to different leaders, which only early results do.
func (p *testPair) describeCallerEpoch(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Status:
		return p.describeEpoch(message.CallerEpoch)
	case *wire.Refusal:
		return p.describeEpoch(message.CallerEpoch)
	}
	return ""
}

func (p *testPair) describeEpoch(epoch base.Epoch) string {
	if !p.hasEarlyResults {
		return ""
	}
	return fmt.Sprint(" caller_epoch=", uint64(epoch))
}

// describeMessage returns "" for a message that is not about a single call.
func describeMessage(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Call:
		return fmt.Sprintf("Call sequence=%d", message.Sequence)
	case *wire.Cancel:
		return fmt.Sprintf("Cancel sequence=%d number=%d", message.Sequence, message.Number)
	case *wire.Probe:
		return fmt.Sprintf("Probe sequence=%d", message.Sequence)
	case *wire.BatchProbe:
		return fmt.Sprintf("BatchProbe number=%d sequences=%v", message.Number, message.Sequences)
	case *wire.BatchProbeReply:
		return fmt.Sprintf("BatchProbeReply number=%d missing=%v held=%v", message.Number, message.Missing, message.Held)
	case *wire.Refusal:
		return fmt.Sprintf("Refusal sequence=%d code=%s", message.Sequence, message.Code)
	case *wire.Status:
		return fmt.Sprintf("Status sequence=%d counter=%d state=%s cancel=%d", message.Sequence, message.Counter, message.State, message.CancelNumber)
	case *wire.Ack:
		if message.Counter == wire.AckFinal {
			return fmt.Sprintf("Ack sequence=%d final", message.Sequence)
		}
		return fmt.Sprintf("Ack sequence=%d counter=%d", message.Sequence, message.Counter)
	}
	return ""
}

func (p *testPair) logf(format string, args ...any) {
	if p.log != nil {
		fmt.Fprintf(p.log, format+"\n", args...)
	}
}

func (p *testPair) require(condition bool, format string, args ...any) {
	if !condition && p.violation == nil {
		p.violation = fmt.Errorf(format, args...)
	}
}
