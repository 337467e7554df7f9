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
	return parseTimes(string(statistics), allowed.IsSet), errors.Join(affinityErr, err)
}
