package engine

import (
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CheckSubmission is [protocol.Machine.CheckSubmission] in the transaction.
func (tx *Tx) CheckSubmission(request *protocol.CallRequest, askedOwners []record.FormerOwner) (isAccepted bool, formerOwners []record.FormerOwner) {
	return tx.engine.machine.CheckSubmission(tx.draft, request, askedOwners)
}

// HasNewCalls reports whether the function has made a call, timer, cancel or signal. A resubmission is none.
func (tx *Tx) HasNewCalls() bool { return !tx.draft.IsEmpty() }
