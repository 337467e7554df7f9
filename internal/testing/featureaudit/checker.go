package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const maxPrintedViolations = 8

// checker evaluates one promise on one record.
type checker struct {
	*record
	effectsByKey map[effectKey][]effect
	// effectsByInstance is in the order of the sequences.
	effectsByInstance map[string][]effect
	// firstRequests has the provider's first request for each key.
	firstRequests map[string]providerRequest
	verdict
}

type effectKey struct{ kind, key string }

type verdict struct {
	caseCount           int
	violations, figures []string
}

func newChecker(r *record) *checker {
	c := &checker{
		record: r, effectsByKey: map[effectKey][]effect{}, effectsByInstance: map[string][]effect{}, firstRequests: map[string]providerRequest{},
	}
	for _, e := range r.Effects {
		c.effectsByKey[effectKey{e.Kind, e.Key}] = append(c.effectsByKey[effectKey{e.Kind, e.Key}], e)
		c.effectsByInstance[e.Instance] = append(c.effectsByInstance[e.Instance], e)
	}
	for _, request := range slices.Backward(r.ProviderRequests) {
		c.firstRequests[request.Key] = request
	}
	return c
}

func (c *checker) getEffects(kind, key string) []effect { return c.effectsByKey[effectKey{kind, key}] }

// assertTrue counts one case of the promise.
func (c *checker) assertTrue(isTrue bool, format string, args ...any) {
	if c.caseCount++; !isTrue {
		c.violations = append(c.violations, fmt.Sprintf(format, args...))
	}
}

func (c *checker) addFigure(format string, args ...any) {
	c.figures = append(c.figures, fmt.Sprintf(format, args...))
}

func (c *checker) checkPromise(p promise) verdict {
	c.verdict = verdict{}
	for _, e := range c.Expectations {
		if e.Promise == p.name {
			c.assertTrue(e.Expected == e.Actual, "%s: expected %s, got %s", e.Subject, e.Expected, e.Actual)
		}
	}
	if p.check != nil {
		p.check(c)
	}
	return c.verdict
}

func formatTime(t time.Time) string { return t.Format("15:04:05.000") }

func decodeRecord(encoded []byte) (r *record) {
	requireNoError(json.Unmarshal(encoded, &r))
	return r
}

// countUndetectedCorruptions applies each corruption of p to its own copy of the record.
func countUndetectedCorruptions(encoded []byte, p promise) (count int) {
	for _, corrupt := range p.corruptions {
		r := decodeRecord(encoded)
		if corrupt(r); len(newChecker(r).checkPromise(p).violations) == 0 {
			count++
		}
	}
	return count
}

// reportVerdicts fails if the record violates a promise, or lacks the evidence for one of required.
func reportVerdicts(output io.Writer, encoded []byte, required []promiseName) (err error) {
	c := newChecker(decodeRecord(encoded))
	fmt.Fprintf(output, "  %d calls, %d effects, %d faults\n", len(c.Calls), len(c.Effects), len(c.Faults))
	for _, p := range promises {
		v, isRequired := c.checkPromise(p), slices.Contains(required, p.name)
		var failure string
		switch {
		case len(v.violations) > 0:
			failure = fmt.Sprintf("VIOLATED in %d", len(v.violations))
		case v.caseCount == 0 && !isRequired:
			continue
		case v.caseCount == 0:
			failure = "NOT EXERCISED"
		case isRequired && countUndetectedCorruptions(encoded, p) > 0:
			failure = "THE CHECKER MISSES A CORRUPTION"
		}
		if failure != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", p.name, failure))
		}
		fmt.Fprintf(output, "  %s: %s (%d cases)\n", p.name, cmp.Or(failure, "holds"), v.caseCount)
		for _, line := range append(v.figures, v.violations[:min(len(v.violations), maxPrintedViolations)]...) {
			fmt.Fprintln(output, "    "+line)
		}
	}
	return err
}
