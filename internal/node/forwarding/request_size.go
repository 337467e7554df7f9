package forwarding

import (
	"github.com/gulmarfreight/callkernel/internal/record"
)

// repetitionMarginBytes is how far another release's type or envelope can take the repetition of a request beyond its limit.
const repetitionMarginBytes = 4 << 10

// checkKeyedPayloadSize leaves a payload within that margin to the instance, which looks for its idempotency key first.
func checkKeyedPayloadSize(subject string, payload []byte, limit int) error {
	if len(payload) <= limit+repetitionMarginBytes {
		return nil
	}
	return record.CheckSize(subject, len(payload), limit)
}
