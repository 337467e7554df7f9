package analysis

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	// goodputWindow is the time over which a rate of finished calls is averaged.
	goodputWindow = 5 * time.Second
	// overloadDelay defines an overload: the waiting calls would take at least this long at the run's best rate.
	overloadDelay = time.Second
	// maxIntervalCount bounds the size of goodputFigures. A longer load has intervals of several seconds.
	maxIntervalCount = 400
)

// goodputFigures divides the load into equal intervals, and counts events in each.
type goodputFigures struct {
	Interval time.Duration
	// FirstIndex is the first interval after the warm-up, and EndIndex the first that is not wholly in the load.
	FirstIndex, EndIndex int
	Finished             histogram.Counts
	// WaitsStarted and WaitsEnded count the calls that began and ceased to wait for anything but their handler.
	WaitsStarted, WaitsEnded histogram.Counts
	// Restarts counts the processes that were down, or had started less than a goodputWindow before.
	Restarts histogram.Counts
}

func newGoodputFigures(measured span) goodputFigures {
	interval := (measured.end / maxIntervalCount).Truncate(time.Second) + time.Second
	return goodputFigures{Interval: interval, FirstIndex: int((measured.start + interval - 1) / interval), EndIndex: int(measured.end / interval)}
}

func (f *goodputFigures) countAt(counts *histogram.Counts, offset time.Duration) {
	if index := int(max(offset, 0) / f.Interval); index < f.EndIndex {
		counts.Increment(index)
	}
}

func (f *goodputFigures) addWait(wait span) {
	f.countAt(&f.WaitsStarted, wait.start)
	f.countAt(&f.WaitsEnded, wait.end)
}

// addRestart takes the span from the stop of a process to the start of its successor.
func (f *goodputFigures) addRestart(downtime span) {
	for offset := downtime.start.Truncate(f.Interval); offset < downtime.end+goodputWindow; offset += f.Interval {
		f.countAt(&f.Restarts, offset)
	}
}

func (f *goodputFigures) mergeFigures(other *goodputFigures) {
	f.Interval, f.FirstIndex, f.EndIndex = other.Interval, other.FirstIndex, other.EndIndex
	f.Finished.Merge(other.Finished)
	f.WaitsStarted.Merge(other.WaitsStarted)
	f.WaitsEnded.Merge(other.WaitsEnded)
	f.Restarts.Merge(other.Restarts)
}

// Goodput describes the overloads of a run. docs/testbed.md defines each field.
type Goodput struct {
	// GoodputRatio is nil if no window lies in an overload.
	GoodputRatio         *float64 `json:"goodput_ratio"`
	GoodputBestPerSecond float64  `json:"goodput_best_per_second"`
	// GoodputWorstAtSeconds is the start of the window that GoodputRatio describes.
	GoodputWorstAtSeconds float64 `json:"goodput_worst_at_seconds,omitzero"`
	OverloadSeconds       float64 `json:"overload_seconds"`
}

func (f *goodputFigures) computeGoodput() (result Goodput) {
	if f.Interval == 0 {
		return result
	}
	windowLength := int((goodputWindow + f.Interval - 1) / f.Interval)
	// getRate returns the calls per second in the window whose last interval is lastIndex.
	getRate := func(lastIndex int) float64 {
		var finishedCount int64
		for offset := range windowLength {
			finishedCount += f.Finished.Get(lastIndex - offset)
		}
		return report.Divide(float64(finishedCount), f.Interval.Seconds()*float64(windowLength))
	}
	for index := f.FirstIndex + windowLength - 1; index < f.EndIndex; index++ {
		result.GoodputBestPerSecond = max(result.GoodputBestPerSecond, getRate(index))
	}
	var waitingCount int64
	isOverloaded := func() bool { return float64(waitingCount) > result.GoodputBestPerSecond*overloadDelay.Seconds() }
	// overloadedCount is the number of consecutive intervals that began and ended overloaded, without a restart.
	overloadedCount := 0
	for index := range f.EndIndex {
		wasOverloaded := isOverloaded()
		waitingCount += f.WaitsStarted.Get(index) - f.WaitsEnded.Get(index)
		if !wasOverloaded || !isOverloaded() || index < f.FirstIndex || f.Restarts.Get(index) > 0 {
			overloadedCount = 0
			continue
		}
		result.OverloadSeconds += f.Interval.Seconds()
		if overloadedCount++; overloadedCount < windowLength {
			continue
		}
		if ratio := report.Divide(getRate(index), result.GoodputBestPerSecond); result.GoodputRatio == nil || ratio < *result.GoodputRatio {
			result.GoodputRatio, result.GoodputWorstAtSeconds = &ratio, float64(index+1-windowLength)*f.Interval.Seconds()
		}
	}
	return result
}
