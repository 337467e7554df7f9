package checker

// History is a Recorder in memory. It is not safe for concurrent use.
type History []Event

// Record appends event.
func (h *History) Record(event Event) { *h = append(*h, event) }

// Replay passes every event to recorder, in order.
func (h *History) Replay(recorder Recorder) {
	for _, event := range *h {
		recorder.Record(event)
	}
}
