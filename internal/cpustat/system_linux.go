package cpustat

import (
	"errors"
	"os"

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
	return times, errors.Join(affinityErr, err)
}
