package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// RateLimit is an instance's share of a rate limit. It has no time of any clock, so a successor can continue it on its own.
type RateLimit struct {
	Name string
	// Incarnation differs from that of the instance after a recovery, which may have lost later values.
	Incarnation base.Incarnation
	Division    RateDivision
	// Charges is ordered by Remaining.
	Charges []PermitCharge
}

// RateDivision says which part of a rate limit the instance may use.
type RateDivision struct {
	// Fingerprint identifies the instances of the service, as of the latest directory.
	Fingerprint uint64
	// Positions has one element for each list of instances since the latest that all of them confirmed. The smallest share applies.
	Positions []SharePosition
	// IsConfirmed says that all instances have confirmed Fingerprint, and HasChanged that there has been another one.
	IsConfirmed, HasChanged bool
}

// SharePosition selects the share with Index, of InstanceCount shares. The zero value selects none.
type SharePosition struct{ Index, InstanceCount int }

// PermitCharge keeps Count permits from being granted for Remaining, which counts from before the commit.
type PermitCharge struct {
	Remaining time.Duration
	Count     int
}

// RateLimitStorage is the part of Storage that stores rate limits. Snapshot.RateLimits has them after a restart.
type RateLimitStorage interface {
	SaveRateLimit(limit *RateLimit)
}

// FairnessEntry lists a call of the backlog that has a fairness key. Entries are ordered by their fields.
type FairnessEntry struct {
	// Queue is the call's key in BacklogIndex, and Key a hash of its fairness key.
	Queue, Key int64
	Call       base.RecordID
}

// FairnessStorage is the part of Storage that finds the calls of a backlog by their fairness keys. It needs Format8.
type FairnessStorage interface {
	AddFairnessEntry(entry FairnessEntry)
	RemoveFairnessEntry(entry FairnessEntry)
	// FindFairnessEntry returns the first entry of queue whose Key is above afterKey. queue must have an entry.
	FindFairnessEntry(queue, afterKey int64) (entry FairnessEntry, isFound bool)
}
