// Package rawio makes the system calls of a small commit without waking the Go runtime's monitor
// thread (journal/thread-wake-ups.md).
//
// In an idle process, any ordinary system call wakes that thread, which then polls every 20 µs until
// the process is idle again, a whole sync included. At low load that is a quarter of a call's CPU.
// So calls that cannot block bypass the scheduler, and those that can run on a [SyncThread]. Frequent
// commits avoid that thread's latency, and use ordinary calls under [HoldProcessor].
//
// This holds on 64-bit Linux. Elsewhere, and under the race detector or a sanitizer, whose
// instrumentation cannot run on such a thread, the package makes ordinary calls.
package rawio

import "errors"

// ErrIncompleteWrite says that a [SyncThread] wrote less than all data and made no sync. Repeating
// the write in the ordinary way completes it or reports the cause.
var ErrIncompleteWrite = errors.New("the write is incomplete")
