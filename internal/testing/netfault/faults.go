// Package netfault is a seeded fault layer between a kernel and its network. It splits each frame
// into messages, and loses, delays, duplicates, reorders and replays them individually.
package netfault

import (
	"fmt"
	"time"
)

// Direction is the direction of a message, as seen from the instance that has the layer.
type Direction int

// The directions.
const (
	Outbound Direction = iota
	Inbound
	directionCount
)

func (d Direction) getOpposite() Direction { return Inbound - d }

// AllPeers selects every peer.
const AllPeers = ""

const defaultReorderDelay = 10 * time.Millisecond

// Faults describes one direction of a link. The zero value is a perfect link.
type Faults struct {
	// Loss, Duplication, Reordering and Capture are probabilities per message.
	Loss        float64 `json:"loss,omitzero"        yaml:"loss"`
	Duplication float64 `json:"duplication,omitzero" yaml:"duplication"`
	Reordering  float64 `json:"reordering,omitzero"  yaml:"reordering"`
	Capture     float64 `json:"capture,omitzero"     yaml:"capture"`
	// Every message is held for Delay plus a uniform part of Jitter.
	Delay  time.Duration `json:"delay,omitzero"  yaml:"delay"`
	Jitter time.Duration `json:"jitter,omitzero" yaml:"jitter"`
	// ReorderDelay bounds the further delay of a reordered message or a duplicate. Default: 10 ms.
	ReorderDelay time.Duration `json:"reorder_delay,omitzero" yaml:"reorder_delay"`
	// ReplayDelay is the least time after which a captured message is replayed. If it is 0, the
	// message waits for [Layer.ReplayCaptures].
	ReplayDelay time.Duration `json:"replay_delay,omitzero" yaml:"replay_delay"`
}

// Validate checks that probabilities are between 0 and 1 and that no duration is negative.
func (f Faults) Validate() error {
	if !(min(f.Loss, f.Duplication, f.Reordering, f.Capture) >= 0 && max(f.Loss, f.Duplication, f.Reordering, f.Capture) <= 1) {
		return fmt.Errorf("loss %v, duplication %v, reordering %v and capture %v must be between 0 and 1", f.Loss, f.Duplication, f.Reordering, f.Capture)
	}
	if min(f.Delay, f.Jitter, f.ReorderDelay, f.ReplayDelay) < 0 {
		return fmt.Errorf("delay %v, jitter %v, reorder_delay %v and replay_delay %v must not be negative",
			f.Delay, f.Jitter, f.ReorderDelay, f.ReplayDelay)
	}
	return nil
}

// Counters holds the number of messages that each fault has affected.
type Counters struct {
	// Dropped includes the messages that a partition discarded.
	Dropped, Delayed, Duplicated, Reordered, Captured, Replayed int64

	// The remaining counters need Options.AnswerTimeout.

	// ReplayedCalls is the part of Replayed that were calls. The callee has refused ReplaysRefused of them as
	// expired, and has sent the status of a run for ReplaysAnswered. The rest still await an answer.
	ReplayedCalls, ReplaysRefused, ReplaysAnswered int64
	// ReplaysRepeated counts the further copies of replayed calls that got no answer in time.
	ReplaysRepeated int64
}
