package analysis

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const (
	// goodputWindow is the time over which the best and the worst rate are averaged.
	goodputWindow = 5 * time.Second
	// maxIntervalCount bounds the size of goodputFigures. A longer load has intervals of several seconds.
	maxIntervalCount = 400
	// maxQueueGrowth is the share of the last step's calls by which the queue grows at most if that rate is no overload.
	maxQueueGrowth = 0.05
)

// goodputFigures divides the load into equal intervals, and counts events in each.
type goodputFigures struct {
	Interval time.Duration
	// FirstIndex is the first interval after the warm-up, and EndIndex the first that is not wholly in the load.
	FirstIndex, EndIndex int
	Done                 histogram.Counts
	Capacity             float64
	// OverloadIndex is the first interval of the overload, and MajorityMs has an element for each of its intervals: the mean
	// time in which an instance of the overloaded services had a running majority.
	OverloadIndex int
	MajorityMs    histogram.Counts

	// waitsStarted and waitsEnded count the calls that began and ceased to wait for anything but their handler.
	waitsStarted, waitsEnded histogram.Counts
}

func newGoodputFigures(plan *scenario.Plan, majorities *majorities) goodputFigures {
	interval := (plan.Duration / maxIntervalCount).Truncate(time.Second) + time.Second
	f := goodputFigures{Interval: interval, EndIndex: int(plan.Duration / interval), Capacity: plan.Capacity.PerSecond}
	f.FirstIndex = f.countIntervals(plan.WarmUp)
	overload, hasOverload := plan.FindOverload()
	if !hasOverload || f.Capacity == 0 || plan.Capacity.HoldsOverload {
		return f
	}
	var majorityTimes []spanSet
	for _, callee := range plan.ListCallees(overload.LoadIndex) {
		majorityTimes = append(majorityTimes, majorities.findMajorityTime(callee, 0))
	}
	f.OverloadIndex = f.countIntervals(overload.Start)
	for start := time.Duration(f.OverloadIndex) * interval; start+interval <= overload.End; start += interval {
		var total time.Duration
		for _, majorityTime := range majorityTimes {
			total += majorityTime.intersectWith(spanSet{{start, start + interval}}).sumLengths()
		}
		f.MajorityMs = append(f.MajorityMs, total.Milliseconds()/int64(len(majorityTimes)))
	}
	return f
}

// countIntervals rounds up.
func (f *goodputFigures) countIntervals(duration time.Duration) int {
	return int((duration + f.Interval - 1) / f.Interval)
}

func (f *goodputFigures) countAt(counts *histogram.Counts, offset time.Duration) {
	if index := int(max(offset, 0) / f.Interval); index < f.EndIndex {
		counts.Increment(index)
	}
}

func (f *goodputFigures) addWait(wait span) {
	f.countAt(&f.waitsStarted, wait.start)
	f.countAt(&f.waitsEnded, wait.end)
}

// mergeFigures adds the counts. The other fields are the same on every host.
func (f *goodputFigures) mergeFigures(other *goodputFigures) {
	done := f.Done
	done.Merge(other.Done)
	*f = *other
	f.Done = done
}

func sumCounts(counts histogram.Counts, firstIndex, endIndex int) (total float64) {
	for index := firstIndex; index < endIndex; index++ {
		total += float64(counts.Get(index))
	}
	return total
}

// Goodput describes the overload of a run: a phase of a load that lasts 5 s or more, at twice or more the rates before and after it.
//
// A separate run first measures the capacity. It has the same topology, warm-up and lasting slowdowns, and raises the rate to that of the
// overload in 12 steps of 5 s. A step is held if its queue stays below 1 s of its calls. The capacity is the best rate of done calls in a held
// step or the one after it.
type Goodput struct {
	// CapacityPerSecond is nil unless it was measured or given. On several hosts it needs --capacity.
	CapacityPerSecond *float64 `json:"capacity_per_second"`
	// These are the done calls per second over the capacity: the mean of the overload, and its worst 5 s. Only the time in which the callee
	// has no majority is left out. Both are nil without an overload, or if the topology holds the overload's rate.
	GoodputRatio      *float64 `json:"goodput_ratio"`
	GoodputWorstRatio *float64 `json:"goodput_worst_ratio"`
	// GoodputBestPerSecond is the rate of done calls in the best 5 s of the load.
	GoodputBestPerSecond float64 `json:"goodput_best_per_second"`
	// GoodputWorstAtSeconds is the start of the window that GoodputWorstRatio describes.
	GoodputWorstAtSeconds float64 `json:"goodput_worst_at_seconds,omitzero"`
	// OverloadSeconds is the time that the ratios cover.
	OverloadSeconds float64 `json:"overload_seconds"`
}

func (f *goodputFigures) computeGoodput() (result Goodput) {
	if f.Interval == 0 {
		return result
	}
	windowLength := f.countIntervals(goodputWindow)
	for index := f.FirstIndex; index+windowLength <= f.EndIndex; index++ {
		rate := report.Divide(sumCounts(f.Done, index, index+windowLength), f.Interval.Seconds()*float64(windowLength))
		result.GoodputBestPerSecond = max(result.GoodputBestPerSecond, rate)
	}
	if f.Capacity > 0 {
		result.CapacityPerSecond = &f.Capacity
	}
	// getSeconds and getRatio take intervals of the overload.
	getSeconds := func(first, end int) float64 { return sumCounts(f.MajorityMs, first, end) / 1000 }
	getRatio := func(first, end int) float64 {
		var doneCount float64
		for index := first; index < end; index++ {
			if f.MajorityMs.Get(index) > 0 { // The calls of an interval are left out with its time.
				doneCount += float64(f.Done.Get(f.OverloadIndex + index))
			}
		}
		return report.Divide(doneCount, getSeconds(first, end)*f.Capacity)
	}
	if result.OverloadSeconds = getSeconds(0, len(f.MajorityMs)); result.OverloadSeconds == 0 {
		return result
	}
	result.GoodputRatio = new(getRatio(0, len(f.MajorityMs)))
	result.GoodputWorstRatio, result.GoodputWorstAtSeconds = result.GoodputRatio, float64(f.OverloadIndex)*f.Interval.Seconds()
	for first := range f.MajorityMs {
		// A window extends over the time without a majority.
		end := first + 1
		for end <= len(f.MajorityMs) && getSeconds(first, end) < goodputWindow.Seconds() {
			end++
		}
		if ratio := getRatio(first, end); end <= len(f.MajorityMs) && ratio < *result.GoodputWorstRatio {
			result.GoodputWorstRatio, result.GoodputWorstAtSeconds = &ratio, float64(f.OverloadIndex+first)*f.Interval.Seconds()
		}
	}
	return result
}

// MeasureCapacity evaluates the summary of a run of plan, which is from scenario.Plan.BuildCapacityPlan.
//
// A step is held if its queue stays below a second of its calls. The queue of a held step can still grow, to the depth at which
// the batches are large enough for its rate. The capacity lies between the highest held step and the next one. Both have
// finished a rate that the topology can reach, so the higher one counts.
func (s *Summary) MeasureCapacity(plan *scenario.Plan) (capacity scenario.Capacity) {
	f := &s.Calls.Goodput
	isPreviousHeld := true
	for start := plan.WarmUp; start < plan.Duration; start += scenario.CapacityStep {
		first, end := f.countIntervals(start), int((start+scenario.CapacityStep)/f.Interval)
		seconds, startedCount := float64(end-first)*f.Interval.Seconds(), sumCounts(f.waitsStarted, first, end)
		isHeld := (sumCounts(f.waitsStarted, 0, end)-sumCounts(f.waitsEnded, 0, end))*seconds < startedCount
		if isHeld || isPreviousHeld {
			capacity.PerSecond = max(capacity.PerSecond, report.Divide(sumCounts(f.Done, first, end), seconds))
		}
		isPreviousHeld = isHeld
		capacity.HoldsOverload = isHeld && startedCount-sumCounts(f.waitsEnded, first, end) <= maxQueueGrowth*startedCount
	}
	return capacity
}
