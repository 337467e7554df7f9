package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/engine"
)

func TestAcceptGateFollowsWriter(t *testing.T) {
	const clientCount = 1000
	gate, now := acceptGate{startPriorityEnd: time.Minute}, time.Second
	countAccepts := func(state engine.WriterState) (count int) {
		for count < clientCount && gate.admitAt(state, now) {
			count++
		}
		return count
	}
	assert.Equal(t, acceptBurst, countAccepts(engine.WriterState{IsStarting: true}))
	now += 2 * maxAcceptInterval
	assert.Equal(t, 2, countAccepts(engine.WriterState{IsSaturated: true}), "a blocked writer locks no peer out")
	assert.Equal(t, 3, countAccepts(engine.WriterState{IsSaturated: true, JobCount: 3 * jobsPerAccept}))
	assert.Equal(t, acceptBurst, countAccepts(engine.WriterState{IsSaturated: true, JobCount: 1 << 20}), "earlier jobs allow only a burst")
	assert.Equal(t, clientCount, countAccepts(engine.WriterState{JobCount: 1 << 20}))
	now = gate.startPriorityEnd
	assert.Equal(t, clientCount, countAccepts(engine.WriterState{IsStarting: true}))
}
