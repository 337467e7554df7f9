package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	// CapacityStep is how long the search for the capacity holds each rate.
	CapacityStep      = 5 * time.Second
	capacityStepCount = 12
	// An overload lasts at least minOverloadDuration, at minOverloadFactor times the rates before and after it.
	minOverloadDuration = 5 * time.Second
	minOverloadFactor   = 2
)

// Capacity is the highest rate of done calls that a plan's topology holds without a growing queue.
type Capacity struct {
	// PerSecond is 0 if it is unknown.
	PerSecond float64
	// HoldsOverload says that even the rate of the Overload built no queue, so PerSecond is a lower bound.
	HoldsOverload bool
}

// Overload is the phase with which a scenario means to exceed the capacity.
type Overload struct {
	LoadIndex, PhaseIndex int
	// Start and End are offsets from the start of the load.
	Start, End time.Duration
}

// FindOverload returns the first phase that is far above a steady phase before it, and the phase after it.
func (s *Scenario) FindOverload() (overload Overload, isFound bool) {
	for loadIndex, load := range s.Loads {
		var start time.Duration
		for index, phase := range load.Schedule {
			if index > 0 && index+1 < len(load.Schedule) && phase.EndRate == nil && phase.Duration >= minOverloadDuration {
				before, after := load.Schedule[index-1:index].GetPeakRate(), load.Schedule[index+1].Rate
				if before > 0 && phase.Rate >= minOverloadFactor*max(before, after) {
					return Overload{LoadIndex: loadIndex, PhaseIndex: index, Start: start, End: start + phase.Duration}, true
				}
			}
			start += phase.Duration
		}
	}
	return Overload{}, false
}

// ListCallees returns the instances that the load with loadIndex calls.
func (p *Plan) ListCallees(loadIndex int) []Instance {
	isCallee := make(map[string]bool)
	for _, targets := range p.Callees[loadIndex] {
		for _, target := range targets {
			isCallee[target.Service] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(p.Instances), func(instance Instance) bool { return !isCallee[instance.Service] })
}

// BuildCapacityPlan returns the plan that measures the capacity. It is p until overload, which is its warm-up. The rate then
// rises to that of overload in steps of equal ratio. Of the faults, it keeps those that slow the topology down at that time.
func (p *Plan) BuildCapacityPlan(overload Overload) *Plan {
	search := *p
	search.Name += " (capacity)"
	search.WarmUp, search.Duration = overload.Start, overload.Start+capacityStepCount*CapacityStep
	search.Loads, search.Faults, search.Events = slices.Clone(p.Loads), nil, nil
	for index, load := range p.Loads {
		if load.Rate > 0 {
			search.Loads[index].Schedule = workload.Schedule{{Duration: search.Duration, Rate: load.Schedule[0].Rate}}
		}
	}
	phases := p.Loads[overload.LoadIndex].Schedule
	schedule := slices.Clone(phases[:overload.PhaseIndex])
	lowest, highest := schedule[len(schedule)-1:].GetPeakRate(), phases[overload.PhaseIndex].Rate
	for step := range capacityStepCount {
		schedule = append(schedule, workload.Phase{Duration: CapacityStep, Rate: lowest * math.Pow(highest/lowest, float64(step+1)/capacityStepCount)})
	}
	search.Loads[overload.LoadIndex].Schedule = schedule
	for _, event := range p.Events {
		slowsDown := event.Kind == SlowCPU || event.Kind == SlowDisk || event.Kind == SlowLink || event.Kind == Network
		if slowsDown && event.IsActive(overload.Start) {
			event.End = search.Duration
		} else if !event.Kind.DelaysStart() {
			continue
		}
		search.Events = append(search.Events, event)
	}
	return &search
}
