package main

import (
	"net/http"
	"slices"
	"time"
)

// corruption changes a record as a bug of the library would.
type corruption func(*record)

// findEffect returns the index of the effect of kind with the median time.
func findEffect(r *record, kind string) int {
	var indexes []int
	for index, e := range r.Effects {
		if e.Kind == kind {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return r.Effects[a].getTime().Compare(r.Effects[b].getTime()) })
	return indexes[len(indexes)/2]
}

func repeatEffect(kind string) corruption {
	return func(r *record) { r.Effects = append(r.Effects, r.Effects[findEffect(r, kind)]) }
}

func removeEffect(kind string) corruption {
	return func(r *record) {
		index := findEffect(r, kind)
		r.Effects = slices.Delete(r.Effects, index, index+1)
	}
}

func findDoneCall(r *record) *call {
	return r.Calls[slices.IndexFunc(r.Calls, func(c *call) bool { return c.Outcome.State == stateDone })]
}

func repeatDoneEffect(r *record) { repeatEffect(findDoneCall(r).Method)(r) }

func removeDoneEffect(r *record) {
	key := findDoneCall(r).Request.Key
	r.Effects = slices.DeleteFunc(r.Effects, func(e effect) bool { return e.Key == key })
}

func cancelDoneCall(r *record) {
	c := findDoneCall(r)
	c.IsCancelRequested, c.Outcome.State = true, stateCancelled
}

// shiftSnapshots makes each snapshot outdated by offset, or too new if that is negative.
func shiftSnapshots(offset time.Duration) corruption {
	return func(r *record) {
		for index, s := range r.Snapshots {
			r.Snapshots[index].Time = s.Time.Add(offset)
		}
	}
}

func changeSnapshot(source snapshotSource) corruption {
	return func(r *record) {
		s := r.Snapshots[slices.IndexFunc(r.Snapshots, func(s snapshot) bool { return s.Source == source })]
		state := s.States[r.Instances[0]]
		state.Digest++
		s.States[r.Instances[0]] = state
	}
}

func addGap(r *record) { r.Gaps = append(r.Gaps, period{}) }

func removeSnapshotInstance(r *record) {
	for _, s := range r.Snapshots {
		delete(s.States, r.Instances[0])
	}
}

func changeAnswer(name promiseName) corruption {
	return func(r *record) {
		r.Expectations[slices.IndexFunc(r.Expectations, func(e expectation) bool { return e.Promise == name })].Actual += "?"
	}
}

func removeBooking(r *record) { r.Bookings = r.Bookings[1:] }

func repeatRepair(r *record) { r.AppliedRepairs = append(r.AppliedRepairs, r.AppliedRepairs[0]) }

func removeFindings(name string) corruption {
	return func(r *record) {
		for index, restore := range r.ServiceRestores {
			r.ServiceRestores[index].Findings = slices.DeleteFunc(restore.Findings, func(f finding) bool { return f.Name == name })
		}
	}
}

func removeLabels(r *record) {
	for _, restore := range r.ServiceRestores {
		for _, f := range restore.Findings {
			clear(f.Labels)
		}
	}
}

func extendPauses(r *record) {
	for index, p := range r.Pauses {
		r.Pauses[index].End = p.End.Add(time.Second)
	}
}

func repeatProviderRequests(r *record) {
	r.ProviderRequests = append(r.ProviderRequests, r.ProviderRequests...)
}

// removeProviderRequests removes the requests of 200 ms in each 5 s.
func removeProviderRequests(r *record) {
	r.ProviderRequests = slices.DeleteFunc(r.ProviderRequests, func(p providerRequest) bool { return p.ReceivedAt.UnixMilli()%5000 < 200 })
}

func advanceSubmissions(r *record) {
	for _, c := range r.Calls {
		c.SentAt = c.SentAt.Add(-maxStartTime)
	}
}

func advanceAcceptances(r *record) {
	for _, c := range r.Calls {
		c.AcceptedAt = c.AcceptedAt.Add(-time.Minute)
	}
}

func terminateDoneCalls(r *record) {
	for _, c := range r.Calls {
		if c.Termination != "" {
			c.Termination = terminationTerminated
		}
	}
}

func acceptLateWebhooks(r *record) {
	for index, w := range r.Webhooks {
		if w.Status == http.StatusGone {
			r.Webhooks[index].Status = http.StatusOK
		}
	}
}

func completeRepeatedWebhooks(r *record) {
	for index, w := range r.Webhooks {
		if w.Status == http.StatusOK {
			r.Webhooks[index].Outcome = webhookCompleted
		}
	}
}
