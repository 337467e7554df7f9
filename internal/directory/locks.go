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
	// content is that of the file from which LoadLocks has parsed the other fields.
	content string
}

func (s LockState) equals(other LockState) bool {
	return s.content == other.content && s.Lock.Equals(other.Lock) && (s.Err == nil) == (other.Err == nil) &&
		(s.Err == nil || s.Err.Error() == other.Err.Error())
}

// Locks holds a LockState for each service name.
type Locks map[string]LockState

// Equals reports whether both have the same locks and error messages.
func (l Locks) Equals(other Locks) bool { return maps.EqualFunc(l, other, LockState.equals) }

// LoadLocks reads the lock file of each service of s. The error of a file affects only its service. It parses only the files that
// have changed since the locks of s were loaded.
func (s *Snapshot) LoadLocks(directoryPath string) Locks {
	locks := Locks{}
	for service := range s.services {
		if state := loadLockState(directoryPath, service, s.locks[service]); state.Lock != nil || state.Err != nil {
			locks[service] = state
		}
	}
	return locks
}

// HasAllLocks reports whether each service has a lock.
func (s *Snapshot) HasAllLocks() bool {
	return !slices.ContainsFunc(s.ListAllServices(), func(service string) bool { return s.GetLock(service) == nil })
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

// ListLocksWithRemovals returns the locks that have a removed instance, sorted by service.
func (s *Snapshot) ListLocksWithRemovals() (locks []*Lock) {
	for _, service := range s.ListAllServices() {
		if lock := s.GetLock(service); lock != nil && len(lock.Removed) > 0 {
			locks = append(locks, lock)
		}
	}
	return locks
}

// ListAllServices returns the sorted names of all services, with or without an entry in the "services" section.
func (s *Snapshot) ListAllServices() []string { return slices.Sorted(maps.Keys(s.services)) }
