package world

import (
	"fmt"
	"time"
)

// Topic classifies a TraceEntry.
type Topic string

// The topics.
const (
	// TopicFault is an injected fault, its repair, or the start or exit of a process.
	TopicFault Topic = "fault"
	// TopicNetwork is a connection event or a message.
	TopicNetwork Topic = "net"
	// TopicLog is a log record of a kernel.
	TopicLog Topic = "log"
	// TopicHistory is an observation of the application.
	TopicHistory Topic = "app"
)

// TraceEntry is one line of a run's timeline.
type TraceEntry struct {
	Elapsed time.Duration
	Topic   Topic
	// Source names the instance or process.
	Source string
	Text   string
}

// String returns the entry in aligned columns.
func (e TraceEntry) String() string {
	return fmt.Sprintf("%12.6f %-5s %-10s %s", e.Elapsed.Seconds(), e.Topic, e.Source, e.Text)
}

// IsTracing reports whether Tracef has a receiver, so that callers can skip expensive formatting.
func (w *World) IsTracing() bool { return w.options.Trace != nil && w.controller.IsAlive() }

// Tracef adds an entry to the timeline.
func (w *World) Tracef(topic Topic, source, format string, args ...any) {
	if w.IsTracing() {
		w.options.Trace(TraceEntry{Elapsed: w.elapsed, Topic: topic, Source: source, Text: fmt.Sprintf(format, args...)})
	}
}
