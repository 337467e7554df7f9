package cpustat

import (
	"time"

	"golang.org/x/sys/unix"
)

// MeasureWait keeps one thread busy until the process has used work of CPU time, and returns by how much that took longer than work. The
// process's other work counts too, so only competing processes, a quota and a hypervisor cause a wait. After timeout it extrapolates.
func MeasureWait(work, timeout time.Duration) time.Duration {
	start := time.Now()
	return measureWait(work, timeout, func() (elapsed, used time.Duration) {
		var value unix.Timespec
		if elapsed = time.Since(start); unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) != nil {
			return elapsed, elapsed
		}
		return elapsed, time.Duration(value.Nano())
	})
}

func measureWait(work, timeout time.Duration, readClocks func() (elapsed, used time.Duration)) time.Duration {
	_, initial := readClocks()
	for {
		if elapsed, total := readClocks(); total-initial >= work || elapsed >= timeout {
			used := max(total-initial, time.Millisecond)
			return time.Duration(float64(max(elapsed-used, 0)) * float64(work) / float64(used))
		}
	}
}
