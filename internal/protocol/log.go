package protocol

import (
	"log/slog"
	"time"
)

// logInterval is the least time between two log records with the same message.
const logInterval = 30 * time.Second

// throttledLog keeps an outage from flooding the log.
type throttledLog struct {
	logger *slog.Logger
	topics map[string]*logTopic
}

type logTopic struct {
	suppressUntil time.Duration
	suppressed    int
}

// Warn logs message, which must be a constant, at most once per logInterval.
func (m *Machine) Warn(message string, attributes ...any) {
	topic := m.log.topics[message]
	if topic == nil {
		topic = &logTopic{}
		m.log.topics[message] = topic
	}
	if m.now.Monotonic < topic.suppressUntil {
		topic.suppressed++
		return
	}
	if topic.suppressed > 0 {
		attributes = append(attributes, "suppressed", topic.suppressed)
	}
	m.log.logger.Warn(message, attributes...)
	*topic = logTopic{suppressUntil: m.now.Monotonic + logInterval}
}
