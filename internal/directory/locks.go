package directory

import (
	"cmp"
	"maps"
	"slices"
)

// LockState is what is known of the lock of one service. Both fields are nil if it has none.
type LockState struct {
	Lock *Lock
	// Err says why the latest version of the lock is not in effect.
	Err error
}

func (s LockState) equals(other LockState) bool {
	return s.Lock.Equals(other.Lock) && (s.Err == nil) == (other.Err == nil) && (s.Err == nil || s.Err.Error() == other.Err.Error())
}

// Locks holds a LockState for each service name.
type Locks map[string]LockState

// Equals reports whether both have the same locks and error messages.
func (l Locks) Equals(other Locks) bool { return maps.EqualFunc(l, other, LockState.equals) }

// LoadLocks reads the lock file of each service of s. The error of a file affects only its service.
func (s *Snapshot) LoadLocks(directoryPath string) Locks {
	locks := Locks{}
	for service := range s.services {
		if lock, err := LoadLock(directoryPath, service); lock != nil || err != nil {
			locks[service] = LockState{lock, err}
		}
	}
	return locks
}

// WithLocks returns the directory of s with locks, which must not change afterwards, instead of its earlier ones. A lock decides the
// instances and shards of its service; see layout.go.
func (s *Snapshot) WithLocks(locks Locks) *Snapshot {
	source := cmp.Or(s.source, s)
	next := *source
	next.source, next.locks = source, locks
	next.applyLayouts()
	return &next
}

// GetLocks returns the argument of WithLocks.
func (s *Snapshot) GetLocks() Locks { return s.locks }

// GetLock returns the lock of service, or nil.
func (s *Snapshot) GetLock(service string) *Lock { return s.locks[service].Lock }

// ListAllServices returns the sorted names of all services, with or without an entry in the "services" section.
func (s *Snapshot) ListAllServices() []string { return slices.Sorted(maps.Keys(s.services)) }
