package base

import "time"

// RateLimitStats describes one rate limit at one instance.
type RateLimitStats struct {
	// Name is that of a shared limit, or "SERVICE.METHOD".
	Name string `json:"name"`
	// Count permits per Period is the limit of the whole service, and Share the part that this instance owns.
	Count  int           `json:"count"`
	Period time.Duration `json:"period"`
	Share  int           `json:"share"`
	// WaitingRuns counts the runs at this instance that wait for a permit or a concurrency slot. Further calls can wait at their callers.
	WaitingRuns int `json:"waiting_runs"`
	// IssuedPermits counts the permits that runs have taken since the kernel's start, and BorrowedPermits those of other instances among them.
	IssuedPermits   uint64 `json:"issued_permits"`
	BorrowedPermits uint64 `json:"borrowed_permits"`
	// CanBorrow is false before database format 8.
	CanBorrow bool `json:"can_borrow"`
	// UnconfirmedInstances have yet to confirm the service's list of instances. Share does not grow until they have.
	UnconfirmedInstances []string `json:"unconfirmed_instances,omitempty"`
}
