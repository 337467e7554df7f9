package main

import (
	"slices"
	"strings"
	"time"
)

// maxDeposedTime bounds how long a former leader takes to notice its successor once its fault has ended.
const maxDeposedTime = time.Second

func (p pause) coversMethod(name string) bool {
	return name == p.Name || strings.HasPrefix(name, p.Name+".")
}

func checkPauses(c *checker) {
	exemptCount, total := 0, time.Duration(0)
	for _, p := range c.Pauses {
		total += p.End.Sub(p.Start)
		for _, e := range c.Effects {
			if p.coversMethod(e.Kind) && p.containsTime(e.getTime()) {
				c.assertTrue(false, "%+v was inserted at %s, in a pause since %s", e, formatTime(e.getTime()), formatTime(p.Start))
			}
		}
		for _, r := range c.ProviderRequests {
			if !p.coversMethod(r.Method) || !p.containsTime(r.SentAt) {
				continue
			}
			// The manual exempts a frozen or partitioned former leader, which has missed the pause.
			isExempt := slices.ContainsFunc(c.Faults, func(f fault) bool {
				return f.canHideTakeover() && f.Node == r.Node && f.Start.Before(p.Start) && r.SentAt.Before(f.End.Add(maxDeposedTime))
			})
			exemptCount += countIf(isExempt)
			c.assertTrue(isExempt, "%s sent %s %s at %s, in a pause since %s", r.Node, r.Method, r.Key, formatTime(r.SentAt), formatTime(p.Start))
		}
	}
	c.addFigure("%d pauses of %v in all, with %d requests of former leaders", len(c.Pauses), total.Round(time.Second), exemptCount)
}
