package sim

import (
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// figure is a measurement of a scenario with its inclusive bounds.
type figure struct {
	name                    string
	value, minimum, maximum int64
}

// checkFigures records each figure as a counter, and returns an error for those outside their bounds.
func (s *simulation) checkFigures(figures ...figure) (err error) {
	for _, checked := range figures {
		s.Counters[checked.name] = uint64(max(checked.value, 0))
		if limit := max(min(checked.value, checked.maximum), checked.minimum); limit != checked.value {
			err = errors.Join(err, fmt.Errorf("%s is %d; the limit is %d", checked.name, checked.value, limit))
		}
	}
	return err
}

// observeMessages passes each message to observe just before its receiver gets it.
func (s *simulation) observeMessages(observe func(sender, receiver string, message wire.Message)) {
	traceFrame := s.Network.ObserveFrame
	s.Network.ObserveFrame = func(sender, receiver string, encoded []byte) {
		if traceFrame != nil {
			traceFrame(sender, receiver, encoded)
		}
		if len(encoded) == 0 {
			return
		}
		frame, err := wire.DecodeFrame(encoded)
		if err != nil {
			s.Fail(err)
		}
		for _, message := range frame.Messages {
			observe(sender, receiver, message)
		}
	}
}
