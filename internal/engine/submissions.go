package engine

import (
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CheckSubmission is [protocol.Machine.CheckSubmission] in the transaction.
func (tx *Tx) CheckSubmission(request *protocol.CallRequest, askedOwners []record.FormerOwner) (isAccepted bool, formerOwners []record.FormerOwner) {
	return tx.engine.machine.CheckSubmission(tx.draft, request, askedOwners)
}
