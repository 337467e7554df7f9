package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

func listAllowedCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func readCoreStatistics() (string, error) {
	content, err := os.ReadFile("/proc/stat")
	return string(content), err
}
