package protocol

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The machine compares the digests of encoded requests. Only the application's code has the request's type, so after a mismatch it
// gets the first request, and repeats the operation with those bytes if they decode to its own value (journal/idempotency-keys.md).
// Once the first call is a summary, its fingerprint replaces the request.
//
// Each HTTP client has its own keys. The first client that uses a key is stored under the shared name, where database format 4
// stored every client, and each further one under a name of its own. So a request that an older node forwards finds its call too.
// For a key with record.HTTPKeyPrefix, the service's own code is the client with the empty name.

// KeyConflictError is the cause of an error with CodeIdempotencyConflict.
type KeyConflictError struct {
	Message string
	// FirstPayload is the payload that the key was first used with. It is empty if that is not stored.
	FirstPayload []byte
	// FirstFieldHashes is CallOptions.FieldHashes of a first call that is a summary.
	FirstFieldHashes []byte
}

func (e *KeyConflictError) Error() string { return e.Message }

// NewKeyConflict returns an error with CodeIdempotencyConflict that wraps a KeyConflictError.
func NewKeyConflict(message string, firstPayload, firstFieldHashes []byte) *base.Error {
	conflict := &KeyConflictError{Message: message, FirstPayload: firstPayload, FirstFieldHashes: firstFieldHashes}
	return base.Errorf(base.CodeIdempotencyConflict, "%w", conflict)
}

// RecordOwner attributes a request without a client to the service's own code, if its idempotency key resembles that of a client.
func (r *CallRequest) RecordOwner() {
	if _, hasLabel := r.Labels[record.ClientLabel]; !hasLabel && strings.HasPrefix(r.IdempotencyKey, record.HTTPKeyPrefix) {
		labels := map[string]string{record.ClientLabel: ""}
		maps.Copy(labels, r.Labels)
		r.Labels = labels
	}
}

// findCallKey returns the name under which the idempotency key of request is stored, or is to be stored.
func (m *Machine) findCallKey(draft *Draft, request *CallRequest) (name string, first record.KeyRecord, found bool, _ error) {
	request.RecordOwner()
	sharedName := request.Method.Service + "/" + request.Method.Name + "/" + request.IdempotencyKey
	if request.Instance != "" { // One key serves the calls to all instances.
		sharedName = "!instance/" + request.Instance + "/" + sharedName
	}
	client, hasLabel := request.Labels[record.ClientLabel]
	if !hasLabel || client == record.AnyClient {
		first, found = m.loadKey(draft, sharedName)
		return sharedName, first, found, nil
	}
	ownName := "!client/" + strconv.Quote(client) + "/" + sharedName // No service name starts with '!'.
	if first, found = m.loadKey(draft, ownName); found {
		return ownName, first, true, nil
	}
	if first, found = m.loadKey(draft, sharedName); !found {
		return sharedName, first, false, nil
	}
	stored, err := m.readFirstCall(draft, first.CallID)
	if stored.HasStoredOwner() && stored.GetClient() != client {
		return ownName, record.KeyRecord{}, false, err
	}
	return sharedName, first, true, err
}

// readFirstCall returns the zero record for a call that is no longer stored, as one of database format 3 can be while its key lasts.
func (m *Machine) readFirstCall(draft *Draft, id base.CallID) (record.CallRecord, error) {
	stored, err := m.ReadCall(draft, id)
	if code := base.GetCode(err); code == base.CodeExpired || code == base.CodeUnknownCall {
		return record.CallRecord{}, nil
	}
	return stored, err
}

// compareWithFirstCall takes a request whose idempotency key belongs to the call firstID with another digest. It returns a conflict,
// unless that call is a summary with a fingerprint of request.
func (m *Machine) compareWithFirstCall(draft *Draft, request *CallRequest, firstID base.CallID) error {
	stored, err := m.readFirstCall(draft, firstID)
	if err != nil {
		return err
	}
	if (stored.IsSummary || stored.IsPurged) && slices.ContainsFunc(request.Fingerprints, func(fingerprint uint64) bool {
		return request.bindFingerprint(fingerprint) == stored.Options.Fingerprint
	}) {
		return nil
	}
	if !stored.Request.Load(m.storage, firstID.Counter, record.RequestSlot) {
		return base.Errorf(base.CodeStorageFailed, "the request of call %s cannot be read", firstID)
	}
	message := fmt.Sprintf("idempotency key %q belongs to call %s, which has another request or routing key", request.IdempotencyKey, firstID)
	if stored.IsSummary {
		return NewKeyConflict(message, nil, stored.Options.FieldHashes)
	}
	return NewKeyConflict(message, stored.Request.Data, nil)
}
