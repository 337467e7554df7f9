// Package rawio does the I/O of the commit path on Linux with few system calls that the Go scheduler observes. Each of those
// wakes the runtime's monitor thread, and a slow one hands the processor to another thread (journal/raw-io.md).
//
// The runtime cannot preempt a raw system call, so this package makes only those that return at once, and waits in the
// network poller. Other systems use ordinary calls.
package rawio
