// Package cpustat measures the utilization of the cores that this process may use.
package cpustat

import (
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// statTick is the unit of /proc/stat.
	statTick = 10 * time.Millisecond
	// sampleInterval is the least time between two reads of a Meter. One statTick is 2% of it.
	sampleInterval = 500 * time.Millisecond
	// AssumedUtilization stands for a utilization that cannot be measured.
	AssumedUtilization = 0.9
)

// Times are sums over CoreCount cores since the host's boot. Linux measures them exactly, and only samples the busy time.
type Times struct {
	CoreCount int
	// Idle includes waits for I/O. Stolen is the time that the hypervisor has taken.
	Idle, Stolen time.Duration
	// Process is the CPU time that this process has used since its start.
	Process time.Duration
	// ThrottleCount is how often the container has exhausted its CPU quota.
	ThrottleCount int64
}

// parseTimes sums the lines of the allowed cores in statistics, the content of /proc/stat.
func parseTimes(statistics string, isAllowed func(core int) bool) (times Times) {
	const idleField, iowaitField, stealField = 4, 5, 8
	for line := range strings.Lines(statistics) {
		line, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			break
		}
		number, _, _ := strings.Cut(line, " ")
		if core, err := strconv.Atoi(number); err != nil || !isAllowed(core) {
			continue
		}
		if fields := strings.Fields(line); len(fields) > stealField {
			times.CoreCount++
			times.Idle += parseTicks(fields[idleField]) + parseTicks(fields[iowaitField])
			times.Stolen += parseTicks(fields[stealField])
		}
	}
	return times
}

// parseThrottleCount returns the field nr_throttled of statistics, the content of a cgroup's cpu.stat, or 0.
func parseThrottleCount(statistics string) int64 {
	_, value, _ := strings.Cut(statistics, "nr_throttled ")
	value, _, _ = strings.Cut(value, "\n")
	count, _ := strconv.ParseInt(value, 10, 64) // A cgroup without a quota can lack the field.
	return count
}

func parseTicks(field string) time.Duration {
	ticks, _ := strconv.ParseInt(field, 10, 64) // A malformed field counts as 0.
	return time.Duration(ticks) * statTick
}

// Meter samples the utilization on demand. It is safe for concurrent use.
type Meter struct {
	readTimes func() (Times, error)

	mutex       sync.Mutex
	sampledAt   time.Duration
	sample      Times
	utilization float64
}

// NewMeter returns a Meter of the cores that ReadTimes covers.
func NewMeter() *Meter { return &Meter{readTimes: ReadTimes} }

// GetUtilization returns the share of time in which the cores were not idle between the two latest samples, or 0 after
// only one. now is a positive monotonic time.
func (m *Meter) GetUtilization(now time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampledAt != 0 && now-m.sampledAt < sampleInterval {
		return m.utilization
	}
	switch sample, err := m.readTimes(); {
	case err != nil || sample.Idle == 0: // A sandbox may report only zeros.
		m.sample, m.utilization = Times{}, AssumedUtilization
	case sample.CoreCount != m.sample.CoreCount:
		m.sample = sample
	default:
		idleShare := float64(sample.Idle-m.sample.Idle) / float64(now-m.sampledAt) / float64(sample.CoreCount)
		m.utilization = min(max(1-idleShare, 0), 1)
		if sample.ThrottleCount > m.sample.ThrottleCount { // The process may not use the idle time.
			m.utilization = max(m.utilization, AssumedUtilization)
		}
		m.sample = sample
	}
	m.sampledAt = now
	return m.utilization
}
