package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	// timelineEdgeLines is the number of lines that a long timeline keeps at each end.
	timelineEdgeLines = 50
	// timelineContextLines is the number of fault lines before a call's first line and after its last.
	timelineContextLines = 8
)

var callIDPattern = regexp.MustCompile(`\b[0-9a-f]{16}-[0-9]+\b`)

func (s *Scenario) describeFailure(failed Result) string {
	description := fmt.Sprintf("seed %d failed: %s", failed.Seed, strings.TrimSpace(failed.Failure))
	if !failed.IsStalled {
		description += "\n\ntimeline in virtual seconds:\n" + strings.Join(s.traceFailure(failed), "\n")
	}
	return fmt.Sprintf("%s\n\nreproduce with: go run ./cmd/testbed sim --scenario %s --seed %d --trace", description, s.Name, failed.Seed)
}

// traceFailure runs the failed seed again with tracing, which passing seeds thus never pay for.
// The timeline has the faults, and the messages and observations of the first call that the failure
// names.
func (s *Scenario) traceFailure(failed Result) (lines []string) {
	callID := callIDPattern.FindString(failed.Failure)
	lastCallLineCount := 0
	traced := s.runOnce(failed.Seed, func(entry world.TraceEntry) {
		switch {
		case callID != "" && callIDPattern.FindString(entry.Text) == callID:
			if lastCallLineCount == 0 {
				lines = lines[max(0, len(lines)-timelineContextLines):]
			}
			lines = append(lines, entry.String())
			lastCallLineCount = len(lines)
		case entry.Topic == world.TopicFault:
			lines = append(lines, entry.String())
		}
	})
	if lastCallLineCount > 0 {
		lines = lines[:min(len(lines), lastCallLineCount+timelineContextLines)]
	}
	if omitted := len(lines) - 2*timelineEdgeLines; omitted > 0 {
		lines = slices.Replace(lines, timelineEdgeLines, timelineEdgeLines+omitted, fmt.Sprintf("(%d lines omitted)", omitted))
	}
	if traced.TraceHash != failed.TraceHash {
		lines = append(lines, "the second run of this seed had another trace hash: the code is not deterministic")
	}
	return lines
}
