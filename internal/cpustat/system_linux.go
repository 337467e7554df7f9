package cpustat

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReadTimes returns the times of the cores in the affinity mask of the process.
func ReadTimes() (Times, error) {
	var allowed unix.CPUSet
	affinityErr := unix.SchedGetaffinity(os.Getpid(), &allowed)
	statistics, err := os.ReadFile("/proc/stat")
	times := parseTimes(string(statistics), allowed.IsSet)
	cgroupStatistics, _ := os.ReadFile("/sys/fs/cgroup/cpu.stat") // A container sees its own cgroup there, if it has version 2.
	times.ThrottleCount = parseThrottleCount(string(cgroupStatistics))
	var usage unix.Rusage
	usageErr := unix.Getrusage(unix.RUSAGE_SELF, &usage)
	times.Process = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return times, errors.Join(affinityErr, err, usageErr)
}
