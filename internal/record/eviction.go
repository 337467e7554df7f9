package record

import (
	"cmp"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Never is the due time of an evicted record without a deadline or timeout.
const Never base.WallTime = math.MaxInt64

// EvictionKey identifies an evicted call or run by its channel.
type EvictionKey struct {
	Channel  ChannelID
	IsCall   bool
	Sequence wire.Sequence
}

// Eviction is the index entry of a bound call or an open run that is not in memory.
type Eviction struct {
	EvictionKey

	ID base.RecordID
	// DueAt is when the record has to be loaded again.
	DueAt base.WallTime
}

// GetEviction returns the entry of the run, which must sleep or wait.
func (r *RunRecord) GetEviction() Eviction {
	eviction := Eviction{EvictionKey{Channel: r.Channel, Sequence: r.Sequence}, r.ID, cmp.Or(r.Execution.WakeAt, Never)}
	if !r.CancelDisabled {
		eviction.DueAt = base.PickEarliest(eviction.DueAt, r.ExpiresAt)
	}
	return eviction
}

// GetEviction returns the entry of the call, which must be bound.
func (c *CallRecord) GetEviction() Eviction {
	return Eviction{EvictionKey{Channel: c.Channel, IsCall: true, Sequence: c.Sequence}, c.ID.Counter, cmp.Or(c.GetOptions().Deadline, Never)}
}

// Evictor is the part of Storage that indexes the calls and runs with IsEvicted.
type Evictor interface {
	AddEviction(eviction Eviction, method base.MethodName)
	RemoveEviction(eviction Eviction, method base.MethodName)
	// FindEviction returns the id of the record with key, or 0.
	FindEviction(key EvictionKey) base.RecordID
	// FindFirstEviction returns the lowest id of an evicted record that is at least first, or 0.
	FindFirstEviction(first base.RecordID) base.RecordID
	// ListEvictions returns the first limit entries by their due time, up to lastDueTime.
	ListEvictions(lastDueTime base.WallTime, limit int) []Eviction
	// ListEvictedRuns returns the lowest ids of evicted runs from first through last, at most limit of them.
	ListEvictedRuns(first, last base.RecordID, limit int) []base.RecordID
	// ListEvictedCalls returns the evicted calls with the lowest ids from first, at most limit of them.
	ListEvictedCalls(first base.RecordID, limit int) []Eviction
	// LoadRun returns the run that an entry refers to. A missing run is a failure.
	LoadRun(id base.RecordID) (RunRecord, bool)
}

// EvictedCounts is a number of evicted calls and runs.
type EvictedCounts struct{ Calls, Runs int }

// Add returns c plus other.
func (c EvictedCounts) Add(other EvictedCounts) EvictedCounts {
	return EvictedCounts{c.Calls + other.Calls, c.Runs + other.Runs}
}

// GetCounts returns count calls or count runs, according to IsCall.
func (k EvictionKey) GetCounts(count int) EvictedCounts {
	if k.IsCall {
		return EvictedCounts{Calls: count}
	}
	return EvictedCounts{Runs: count}
}

// EvictedGroup counts the evicted records of one channel and method.
type EvictedGroup struct {
	EvictedCounts

	Channel ChannelID
	Method  base.MethodName
}
