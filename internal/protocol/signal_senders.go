package protocol

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A run in lost commits can have submitted a signal to another instance, under an idempotency key that was lost with its step.
// That instance remembers the sender like a key, and so can refuse the signal of the resubmitted run, which has another key.

// SignalSender identifies the long handler that submits a signal. It is zero for any other sender.
type SignalSender struct {
	// ExternalKey is the same for a run, its resubmission and their re-drives.
	ExternalKey base.CallID
	// Incarnation is that of the database of a resubmitted run, and 0 for any other.
	Incarnation base.Incarnation
}

// CodeFields encodes or decodes the sender, for a node that forwards the signal.
func (s *SignalSender) CodeFields(c *binenc.Coder) {
	c.CallID(&s.ExternalKey)
	binenc.Uint(c, &s.Incarnation)
}

// GetIncarnation returns the incarnation of the database.
func (m *Machine) GetIncarnation() base.Incarnation { return m.meta.Incarnation }

// noteSignalSender returns an error if request may repeat a signal of lost commits. isKeyKnown says that its idempotency key has been
// used, which shows that the sender derives the same keys as the lost run.
func (m *Machine) noteSignalSender(draft *Draft, request *SignalRequest, isKeyKnown bool) error {
	sender := request.Sender
	if sender.ExternalKey.IsZero() {
		return nil
	}
	// senderKey exists once the sender has sent a signal of this name to the call, and incarnationKey once a resubmitted run may send more.
	senderKey := fmt.Sprint("!signals/", request.Call, "/", request.Name, "/", sender.ExternalKey)
	incarnationKey := fmt.Sprintf("%s/%d", senderKey, sender.Incarnation)
	_, hasSent := m.loadKey(draft, senderKey)
	if !hasSent {
		draft.addKey(senderKey, record.KeyRecord{})
	}
	if _, isAccepted := m.loadKey(draft, incarnationKey); isAccepted || sender.Incarnation == 0 {
		return nil
	}
	if hasSent && !isKeyKnown {
		return base.Errorf(base.CodeInDoubt, "signal %s was not sent to call %s, because a run of call %s in lost commits has sent one under "+
			"another idempotency key; to omit it, deploy a handler that ignores this error; to send it, re-drive the failed call with --force",
			request.Name, request.Call, sender.ExternalKey)
	}
	draft.addKey(incarnationKey, record.KeyRecord{})
	return nil
}
