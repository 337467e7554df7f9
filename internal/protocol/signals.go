package protocol

import (
	"crypto/sha256"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A signal takes effect once because each of its three moves is one transaction (journal/signals.md):
//
//  1. The sender's transaction gives it the call's next number.
//  2. The callee stores it only if that number follows RunRecord.SignalCount, and acknowledges after the commit.
//  3. Select deletes it in the commit of the step that holds its payload.
//
// A rejected run has consumed no signal, so a call that is bound again sends all of its signals again.

// SignalRequest holds an application's arguments for a signal.
type SignalRequest struct {
	wire.Signal
	Call base.CallID
	// TrailerBytes is as in CallRequest.
	TrailerBytes   int
	IdempotencyKey string
	// Sender is set only for a request that has a transaction of its own, and can come from another instance.
	Sender SignalSender
}

// draftSignal is a signal of a Draft.
type draftSignal struct {
	wire.Signal
	call base.RecordID
}

// getStoredKey returns a key that no call has, since no service name starts with its first character.
func (r *SignalRequest) getStoredKey() string {
	return "!signal/" + r.Call.String() + "/" + r.Name + "/" + r.IdempotencyKey
}

// DraftSignal validates request and adds it to draft, unless its idempotency key has been used for the same payload.
func (m *Machine) DraftSignal(draft *Draft, request *SignalRequest) error {
	if request.IdempotencyKey == "" {
		return m.draftNewSignal(draft, request)
	}
	key, digest := request.getStoredKey(), sha256.Sum256(getComparedBytes(request.Payload, request.TrailerBytes))
	if first, found := m.loadKey(draft, key); found && !first.HasDigest(digest) {
		message := fmt.Sprintf("idempotency key %q belongs to a signal %s of call %s that has another payload",
			request.IdempotencyKey, request.Name, request.Call)
		return NewKeyConflict(message, []byte(first.SignalPayload), nil)
	} else if found {
		m.events[eventKeyResubmitted]++
		return m.noteSignalSender(draft, request, true)
	}
	if err := m.noteSignalSender(draft, request, false); err != nil {
		return err
	}
	err := m.draftNewSignal(draft, request)
	if err == nil {
		// With the call's id, the key's expiry would delete the call.
		draft.addKey(key, record.KeyRecord{Digest: digest, SignalPayload: string(request.Payload), SignalCall: request.Call.Counter})
	}
	return err
}

func (m *Machine) draftNewSignal(draft *Draft, request *SignalRequest) error {
	if err := record.CheckSize("signal", len(request.Payload), base.MaxSignalBytes); err != nil {
		return err
	}
	id := request.Call
	switch stored, err := m.readConfirmedCall(draft, id); {
	case err != nil:
		return err
	case stored.Method.IsTimer():
		return base.Errorf(base.CodeInvalidArgument, "id %s belongs to %s, and a timer takes no signal", id, stored.Method)
	case stored.State.IsFinal():
		return base.Errorf(base.CodeCallFinished, "signal %s was not sent, because call %s is %s", request.Name, id, stored.State)
	case stored.State == base.StateInDoubt:
		return base.Errorf(base.CodeInDoubt, "signal %s was not sent, because call %s is in doubt", request.Name, id)
	case stored.SignalCount+draft.signalCounts[id.Counter] >= base.MaxCallSignals:
		return base.Errorf(base.CodeTooManySignals, "call %s has reached the limit of %d signals", id, base.MaxCallSignals)
	}
	setDraftEntry(draft, &draft.signalCounts, id.Counter, draft.signalCounts[id.Counter]+1)
	draft.signals = append(draft.signals, draftSignal{request.Signal, id.Counter})
	return nil
}

func (m *Machine) applySignals(draft *Draft) {
	for _, signal := range draft.signals {
		c := m.loadCall(signal.call)
		if c == nil {
			return
		}
		m.editCall(c)
		c.SignalCount++
		m.storage.SaveSignal(signal.call, record.Signal{Signal: signal.Signal, Number: c.SignalCount, StoredAt: m.getSignalTime()})
	}
}

// getSignalTime returns Signal.StoredAt for a new signal.
func (m *Machine) getSignalTime() base.WallTime { return m.now.Wall.Add(m.getEventOffset()) }

// receiveSignals ignores a batch that has overtaken its call. The caller repeats it.
func (m *Machine) receiveSignals(s *session, batch *wire.SignalBatch) {
	if !s.channel.Received.Contains(batch.Sequence) {
		return
	}
	last := batch.After + uint64(len(batch.Signals))
	if r := m.findRun(s.channel, batch.Sequence); r != nil && !r.State.IsFinal() {
		if batch.After <= r.SignalCount && r.SignalCount < last {
			m.storeSignals(r, batch.Signals[r.SignalCount-batch.After:])
		}
		last = r.SignalCount
	}
	m.sendAfterCommit(s, &wire.SignalAck{Sequence: batch.Sequence, Count: last})
}

// storeSignals ends a wait for any signal, since a deploy may have added these to those that the handler selects.
func (m *Machine) storeSignals(r *run, signals []wire.Signal) {
	m.editRun(r)
	for _, signal := range signals {
		m.events[eventSignalReceived]++
		r.SignalCount++
		m.storage.SaveSignal(r.ID, record.Signal{Signal: signal, Number: r.getSignalOffset() + r.SignalCount, StoredAt: m.getSignalTime()})
	}
	if r.awaitsSignal() {
		m.endRunWait(r)
	}
}
