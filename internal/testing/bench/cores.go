package bench

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// coreUsage is the time of the cores that this process may use, summed over them.
type coreUsage struct {
	// Busy includes kernel threads, interrupts and other programs.
	Busy, Total time.Duration
}

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// measureCores waits until the window from start has ended.
func measureCores(start time.Time, duration time.Duration) (coreUsage, error) {
	cores, err := listAllowedCores()
	if err != nil || len(cores) == 0 {
		return coreUsage{}, err
	}
	time.Sleep(time.Until(start))
	before, firstErr := readCoreStatistics()
	start = time.Now()
	time.Sleep(duration)
	after, secondErr := readCoreStatistics()
	total := time.Since(start) * time.Duration(len(cores))
	return coreUsage{Busy: total - (sumUnusedTime(after, cores) - sumUnusedTime(before, cores)), Total: total}, errors.Join(firstErr, secondErr)
}

// sumUnusedTime returns the time in which cores were idle or stolen by the hypervisor, from the content of /proc/stat. Linux
// measures that time exactly, and only samples the busy time.
func sumUnusedTime(statistics string, cores []int) (unused time.Duration) {
	for line := range strings.Lines(statistics) {
		var core int
		var ignored, idle, waiting, stolen time.Duration
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &ignored, &ignored, &ignored, &idle, &waiting, &ignored, &ignored, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			unused += (idle + waiting + stolen) * statTick
		}
	}
	return unused
}
