package process

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// Usage is the resource use of one or more processes.
type Usage struct {
	// CPU is the sum of user and system time.
	CPU time.Duration
	// PeakRSSBytes is the peak of the largest process. For a child that has exited, Linux reports at least
	// the peak that its parent had at its start. GetOwnUsage has no such error.
	PeakRSSBytes int64
}

// Add accumulates other.
func (u *Usage) Add(other Usage) {
	u.CPU += other.CPU
	u.PeakRSSBytes = max(u.PeakRSSBytes, other.PeakRSSBytes)
}

// GetOwnUsage returns the usage of the calling process so far.
func GetOwnUsage() Usage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	own := convertUsage(&usage)
	own.PeakRSSBytes = cmp.Or(readStatusBytes("VmHWM"), own.PeakRSSBytes)
	return own
}

func convertUsage(usage *syscall.Rusage) Usage {
	peak := usage.Maxrss
	if runtime.GOOS != "darwin" {
		peak <<= 10
	}
	return Usage{CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), PeakRSSBytes: peak}
}

// GetOwnAnonymousBytes returns the resident memory of the calling process that no file backs, or 0 where
// there is no /proc.
func GetOwnAnonymousBytes() int64 { return readStatusBytes("RssAnon") }

func readStatusBytes(key string) (size int64) {
	status, _ := os.ReadFile("/proc/self/status")
	_, value, _ := strings.Cut(string(status), key+":")
	_, _ = fmt.Sscan(value, &size)
	return size << 10
}
