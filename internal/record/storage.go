package record

import (
	"crypto/sha256"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// FormatVersion is the version of the schema and of the layout of its body columns.
const FormatVersion = Format9

// The format versions that a replicated database reaches while it runs.
const (
	// EnvelopeFormat allows envelopes in payloads, and ScheduleGap.
	EnvelopeFormat = 5
	// SummaryFormat allows CallOptions.Fingerprint, and stores idempotency keys as hashes.
	SummaryFormat = 6
	// Format7 allows the fields that store decisions and obligations, which earlier releases derive from the running process.
	Format7 = 7
	// Format8 is the first format that release b445def9 refuses. A database gets it when the format gate of its service opens.
	Format8 = 8
	// Format9 is the first format that release 6209476b refuses. It has the same gate.
	Format9 = 9
)

// Storage is the machine's view of the current transaction.
//
// Its methods report no I/O errors. After one fails, reads return zero values, and the engine rolls
// the transaction back before anything derived from them is released.
type Storage interface {
	// FindCall returns a stored call, or an error with CodeUnknownCall or CodeExpired.
	FindCall(id base.CallID) (CallRecord, error)
	// LoadCall returns the call that an index entry refers to. A missing call is a failure.
	LoadCall(id base.RecordID) (CallRecord, bool)
	// ListRecords returns the calls and runs among the next limit records with an id above after. last
	// is the after of the next batch, or 0 at the end.
	ListRecords(after base.RecordID, limit int) (calls []CallRecord, runs []RunRecord, last base.RecordID)
	PayloadLoader
	// ContainsPosition reports whether position is in the history of an earlier epoch.
	ContainsPosition(position base.Position) (contains, ok bool)

	AddEntry(index Index, entry Entry)
	RemoveEntry(index Index, entry Entry)
	// ListEntries returns, in order, up to limit entries from first through those of lastKey.
	ListEntries(index Index, first Entry, lastKey int64, limit int) []Entry

	// ListSteps returns the steps of run, in an order that depends only on their keys.
	ListSteps(run base.RecordID) []Step
	// HasSteps reports whether run has a step, without reading any.
	HasSteps(run base.RecordID) bool
	LoadStep(run base.RecordID, key StepKey) (Step, bool)
	SaveStep(run base.RecordID, step Step)
	DeleteStep(run base.RecordID, key StepKey)
	DeleteSteps(run base.RecordID)
	Evictor
	SignalStorage
	FailedRunStorage
	CompensationStorage
	HoldStorage
	CallbackStorage
	RateLimitStorage
	FairnessStorage

	LoadKey(key string) (KeyRecord, bool)
	SaveKey(key string, record KeyRecord, now base.WallTime)
	// HasKeysThrough returns false only if no key is left of those that were saved while id was the highest record id.
	HasKeysThrough(id base.RecordID) bool
	// HasKeysExcept reports whether a key is stored, apart from those whose retention was extended for a call that isExcluded accepts.
	HasKeysExcept(isExcluded func(base.CallID) bool) bool

	// SaveDiscardedIDs records that the ids from first to last belong to calls that were rolled back.
	SaveDiscardedIDs(first, last base.RecordID)
	// RaiseFormat gives the database the format version.
	RaiseFormat(version int)

	// Save writes the records that a transaction changed. It returns the ids that Open will no longer
	// read unless FinishSave lists them.
	Save(changes *Changes) (leavingTail IDRange)
	// FinishSave must follow Save. residentIDs are the sorted ids in leavingTail whose records are resident
	// once the transaction has committed. It also does a bounded amount of GC.
	FinishSave(residentIDs []base.RecordID, now base.WallTime)
	// SetRetentionLag says how far the clock that ages keys and failures is behind the wall clock.
	SetRetentionLag(lag time.Duration)
	// GetMaintenanceTime returns when GC next needs a Save, or 0 for never.
	GetMaintenanceTime() base.WallTime
	// GetCollectionHorizon returns a commit after which no record that GC has deleted was closed, and its time if that is known.
	GetCollectionHorizon() (base.RecordID, base.WallTime)
}

// CompensationStorage is the part of Storage that remembers unsettled compensations beyond their entries in CompensationIndex.
type CompensationStorage interface {
	// FindReleasedCompensation returns a compensation of the call undoneID whose FailureRetention has ended before it was settled, or zero.
	FindReleasedCompensation(undoneID base.CallID) base.CallID
	// SettleCompensation removes entry from CompensationIndex, and from the released compensations.
	SettleCompensation(entry Entry)
}

// Index is an ordered set of entries, through which calls that are not resident are found.
type Index uint8

// The indexes, by the meaning of Entry.Key.
const (
	// BacklogIndex has a hash of the method and the route.
	BacklogIndex Index = iota
	// OrderingIndex has a hash of the service and the ordering key.
	OrderingIndex
	// TimerIndex has the wall time at which an unbound call needs attention.
	TimerIndex
	// ChildIndex has the id of the open parent run.
	ChildIndex
	// CalleeIndex has the result of GetCalleeKey.
	CalleeIndex
	// ShardIndex has a shard for a run, and the result of GetOriginShardKey for a call.
	ShardIndex
	// CompensationIndex has the result of GetCompensationKey.
	CompensationIndex
	IndexCount
)

// Entry is an element of an Index. Entries are ordered by Key, then by Call.
type Entry struct {
	Key  int64
	Call base.RecordID
}

// KeyRecord is what an idempotency key remembers of its first call.
type KeyRecord struct {
	CallID base.CallID
	// Digest is a SHA-256 sum, of which only the first KeyDigestBytes need be stored.
	Digest [sha256.Size]byte
	// SignalPayload is set in the key of a signal, which is itself deleted on delivery. It is stored after Digest, in the same column.
	SignalPayload string
	// SignalCall is the call of that signal, through which a purge finds the key. From Format8 on, it is stored in the column epoch.
	SignalCall base.RecordID
}

// KeyDigestBytes is the part of KeyRecord.Digest that is compared.
const KeyDigestBytes = 16

// HasDigest reports whether the key was first used with digest.
func (k KeyRecord) HasDigest(digest [sha256.Size]byte) bool {
	return [KeyDigestBytes]byte(k.Digest[:]) == [KeyDigestBytes]byte(digest[:])
}

// Changes is what one transaction changed. Storage does not modify it or its records.
type Changes struct {
	// Commit is higher than the id of every record.
	Commit base.RecordID
	Time   base.WallTime
	// Meta is nil if it is unchanged.
	Meta     *Meta
	Channels []*ChannelRecord
	Calls    []*CallRecord
	Runs     []*RunRecord
	// ReleasedRuns have stopped being resident since the previous commit.
	ReleasedRuns []base.RecordID
	// Payloads are the large payloads of Calls and Runs that are not stored yet.
	Payloads []ExternalPayload
}

// ExternalPayload is a payload that is stored outside its record.
type ExternalPayload struct {
	Record base.RecordID
	Slot   PayloadSlot
	Data   []byte
}

// ExternalizePayloads marks each payload of more than maxInlineBytes as external, and lists it in Payloads.
func (c *Changes) ExternalizePayloads(maxInlineBytes int) {
	externalize := func(id base.RecordID, slot PayloadSlot, payload *Payload) {
		if payload.ExternalSize == 0 && len(payload.Data) > maxInlineBytes {
			payload.ExternalSize = len(payload.Data)
			c.Payloads = append(c.Payloads, ExternalPayload{Record: id, Slot: slot, Data: payload.Data})
		}
	}
	for _, call := range c.Calls {
		externalize(call.ID.Counter, RequestSlot, &call.Request)
		externalize(call.ID.Counter, ResponseSlot, &call.Response)
	}
	for _, run := range c.Runs {
		externalize(run.ID, RequestSlot, &run.Request)
		externalize(run.ID, ResponseSlot, &run.Response)
	}
}

// IDRange holds the record ids from First up to, but excluding, End.
type IDRange struct{ First, End base.RecordID }

// Filter returns the ids for which isSelected is true, in order.
func (r IDRange) Filter(isSelected func(base.RecordID) bool) (ids []base.RecordID) {
	for id := r.First; id < r.End; id++ {
		if isSelected(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Snapshot is the durable state that a machine starts from.
type Snapshot struct {
	// FormatVersion is set by store.Open.
	FormatVersion int
	Meta          Meta
	// Position is the first commit of the new epoch.
	Position base.Position
	// Channels, Calls and Runs are sorted by id. Calls and Runs hold the resident records.
	Channels []ChannelRecord
	Calls    []CallRecord
	Runs     []RunRecord
	// Backlog is sorted by key.
	Backlog []BacklogCount
	// Evicted is sorted by channel and method.
	Evicted []EvictedGroup
	// Holds is sorted by id.
	Holds []*Hold
	// RateLimits is sorted by name.
	RateLimits []*RateLimit
}

// BacklogCount is the number of entries of BacklogIndex that have Key.
type BacklogCount struct {
	Key   int64
	Count int
}
