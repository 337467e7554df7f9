package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Property is a guarantee, or another promise of the API, that gets a verdict.
type Property int

// The properties.
const (
	G1 Property = iota
	G2
	G3
	G4
	G5
	G6
	G7
	G8
	Hooks
	Routing
	Ordering
	Idempotency
	propertyCount
)

var properties = [propertyCount]struct{ name, statement string }{
	{"G1", "a done call has one effect, any other has none"},
	{"G2", "one final state, the same on both sides"},
	{"G3", "a cancel stops the call or finds it finished"},
	{"G4", "status revisions never decrease"},
	{"G5", "no duplicate runs; refusals have a code"},
	{"G6", "the guarantees hold across clock steps"},
	{"G7", "whatever was observed is on disk"},
	{"G8", "the guarantees hold across lost disks"},
	{"hooks", "hooks and timers commit exactly once"},
	{"routing", "calls reach the owner of their key"},
	{"ordering", "calls with one ordering key stay in order"},
	{"idempotency", "keys, steps and children are not repeated"},
}

func (p Property) String() string { return properties[p].name }

// Violation is one broken rule.
type Violation struct {
	Property Property    `json:"property"`
	CallID   base.CallID `json:"call_id,omitzero"`
	Message  string      `json:"message"`
	Timeline []string    `json:"timeline,omitzero"`
}

// String returns the message and the timeline.
func (v Violation) String() string {
	heading := fmt.Sprintf("%s: %s", v.Property, v.Message)
	if !v.CallID.IsZero() {
		heading += fmt.Sprintf(" (call %s)", v.CallID)
	}
	return strings.Join(append([]string{heading}, v.Timeline...), "\n    ")
}

// Verdict is the result for one property.
type Verdict struct {
	Name      string `json:"name"`
	Statement string `json:"statement"`
	// CheckCount is the number of calls, hooks or keys that could have violated the property.
	CheckCount     int64 `json:"checked"`
	ViolationCount int64 `json:"violations"`
}

// String returns one line.
func (v Verdict) String() string {
	result := fmt.Sprintf("ok, %d checked", v.CheckCount)
	if v.ViolationCount > 0 {
		result = fmt.Sprintf("VIOLATED %d times, %d checked", v.ViolationCount, v.CheckCount)
	} else if v.CheckCount == 0 {
		result = "not exercised"
	}
	return fmt.Sprintf("%-12s%-48s%s", v.Name, v.Statement, result)
}

// Report is the result for a whole run.
type Report struct {
	Counts
	ViolationCount int64 `json:"violations"`
	// Verdicts is indexed by Property.
	Verdicts           []Verdict   `json:"verdicts"`
	Examples           []Violation `json:"violation_examples,omitzero"`
	UnfinishedExamples []Violation `json:"unfinished_examples,omitzero"`
}

// Merge returns the report for the summaries of all machines of a run.
func Merge(summaries ...Summary) Report {
	var total Summary
	var unfinishedIDs []base.CallID
	for index := range summaries {
		total.addSummary(&summaries[index])
		unfinishedIDs = append(unfinishedIDs, summaries[index].UnfinishedIDs...)
	}
	areUnfinishedListed := int64(len(unfinishedIDs)) == total.Unfinished
	if isDecoded := total.checkRemoteClaims(unfinishedIDs, areUnfinishedListed); !isDecoded || !areUnfinishedListed {
		total.checkLinks(summaries)
	}
	total.checkConfirmedCalls(summaries)
	report := Report{Counts: total.Counts, ViolationCount: total.ViolationCount, Examples: total.Examples, UnfinishedExamples: total.UnfinishedExamples}
	for property, text := range properties {
		report.Verdicts = append(report.Verdicts, Verdict{text.name, text.statement, total.Checks[property], total.Violations[property]})
	}
	return report
}

// BuildLocalReport returns the report for one machine of several. It leaves out the comparison of
// callers and callees across machines, which only [Merge] of all summaries can make.
func BuildLocalReport(summary Summary) Report {
	summary.RemoteClaims, summary.Links, summary.ConfirmedCalls = sketch{}, nil, nil
	return Merge(summary)
}

// checkRemoteClaims reports the claims that no machine matched, and returns whether it could list them all.
func (s *Summary) checkRemoteClaims(unfinishedIDs []base.CallID, areUnfinishedListed bool) (isDecoded bool) {
	var callIDs []base.CallID
	unmatched := make(map[base.CallID][]sidedClaim)
	for entry, ok := s.RemoteClaims.removeClaim(); ok; entry, ok = s.RemoteClaims.removeClaim() {
		if unmatched[entry.callID] == nil && !slices.Contains(unfinishedIDs, entry.callID) {
			callIDs = append(callIDs, entry.callID)
		}
		unmatched[entry.callID] = append(unmatched[entry.callID], entry)
	}
	for _, id := range callIDs {
		isFinalAtCaller := slices.ContainsFunc(unmatched[id], func(entry sidedClaim) bool { return entry.side == callerSide })
		if !isFinalAtCaller && !areUnfinishedListed {
			continue // The call may be one of the unfinished calls that are not listed.
		}
		if isEffectLost(unmatched[id]) {
			s.LostCommits++
		}
		property, message := describeDisagreement(unmatched[id])
		s.addViolation(property, func() Violation { return Violation{Property: property, CallID: id, Message: message} })
	}
	return s.RemoteClaims == (sketch{})
}

// AddViolation adds a violation that was found outside the history.
func (r *Report) AddViolation(property Property, message string) {
	r.ViolationCount++
	r.Verdicts[property].ViolationCount++
	r.Examples = append(r.Examples, Violation{Property: property, Message: message})
}

// String returns a line per property, followed by the examples.
func (r Report) String() string {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		fmt.Fprintln(&text, verdict)
	}
	return text.String() + r.formatExamples()
}

func (r Report) formatExamples() string {
	var text strings.Builder
	for _, example := range slices.Concat(r.Examples, r.UnfinishedExamples) {
		fmt.Fprintf(&text, "\n%s\n", example)
	}
	return text.String()
}

// Err returns an error with the examples if there is a violation, an unfinished call or a pending hook.
func (r Report) Err() error {
	if r.ViolationCount == 0 && r.Unfinished == 0 && r.PendingHooks == 0 {
		return nil
	}
	return fmt.Errorf("%d violations and %d unfinished calls, %d pending hooks\n%s", r.ViolationCount, r.Unfinished, r.PendingHooks, r.formatExamples())
}
