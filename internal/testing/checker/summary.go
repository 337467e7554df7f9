package checker

import (
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// These limits keep the JSON of a Summary under 24 KiB.
const (
	maxExampleCount           = 3
	maxUnfinishedExampleCount = 1
	maxTimelineBytes          = 2500
	// maxRemoteTimelineBytes applies on several hosts, and leaves room for the links.
	maxRemoteTimelineBytes = 1250
	maxUnfinishedIDCount   = 64
)

// Summary is the result of checking one machine's history. It is encoded as JSON.
type Summary struct {
	Counts
	ViolationCount int64 `json:"violations"`
	// Checks and Violations are indexed by Property. One violation can concern several properties.
	Checks             [propertyCount]int64 `json:"checks_by_property"`
	Violations         [propertyCount]int64 `json:"violations_by_property"`
	Examples           []Violation          `json:"examples,omitzero"`
	UnfinishedExamples []Violation          `json:"unfinished_examples,omitzero"`
	// UnfinishedIDs lets Merge tell a result that has not arrived from a disagreement.
	UnfinishedIDs []base.CallID `json:"unfinished_ids,omitzero"`
	RemoteClaims  sketch        `json:"remote_claims,omitzero"`
	HostIndex     int           `json:"host_index"`
	Links         linkDigests   `json:"links,omitzero"`
	// HasMovedInstances says that the host checked other instances than the plan gave it.
	HasMovedInstances bool `json:"has_moved_instances,omitzero"`
	// ConfirmedCalls come from the observations of instances that another host checks and from witnesses, and StoredCalls
	// from the rows of instances that another host can have observed.
	ConfirmedCalls EpochTotals `json:"confirmed_calls,omitzero"`
	StoredCalls    EpochTotals `json:"stored_calls,omitzero"`
}

func (s *Summary) addViolation(property Property, describe func() Violation) {
	s.ViolationCount++
	s.Violations[property]++
	if len(s.Examples) < maxExampleCount {
		s.Examples = append(s.Examples, describe())
	}
}

func (s *Summary) addUnfinishedExample(describe func() Violation) {
	if len(s.UnfinishedExamples) < maxUnfinishedExampleCount {
		s.UnfinishedExamples = append(s.UnfinishedExamples, describe())
	}
}

func (s *Summary) addSummary(other *Summary) {
	totals, addends := reflect.ValueOf(&s.Counts).Elem(), reflect.ValueOf(other.Counts)
	for index := range totals.NumField() {
		totals.Field(index).SetInt(totals.Field(index).Int() + addends.Field(index).Int())
	}
	s.ViolationCount += other.ViolationCount
	for property := range propertyCount {
		s.Checks[property] += other.Checks[property]
		s.Violations[property] += other.Violations[property]
	}
	s.Examples = appendUpTo(maxExampleCount, s.Examples, other.Examples...)
	s.UnfinishedExamples = appendUpTo(maxUnfinishedExampleCount, s.UnfinishedExamples, other.UnfinishedExamples...)
	s.UnfinishedIDs = appendUpTo(maxUnfinishedIDCount, s.UnfinishedIDs, other.UnfinishedIDs...)
	s.RemoteClaims.addSketch(&other.RemoteClaims)
}

func appendUpTo[T any](maxLength int, values []T, additions ...T) []T {
	return append(values, additions[:min(len(additions), maxLength-len(values))]...)
}
