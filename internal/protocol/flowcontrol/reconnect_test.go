package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestReconnectCreditCoversOneShortBacklog(t *testing.T) {
	const establishedAt = time.Minute
	defaults := base.NewDefaultLimits()
	limits := NewLimits(&defaults, 3000, 1)
	newWindow := func() *Window { return new(NewWindow(base.MethodName{}, limits.Standing, limits, establishedAt)) }

	w := newWindow()
	assert.False(t, w.ReserveReconnectCredit(limits.ReconnectCalls+1, establishedAt))
	assert.Equal(t, limits.InitialCalls, w.GetAvailable(wire.LaneFresh, establishedAt).Calls, "a long backlog gets no part of the credit")
	assert.True(t, w.ReserveReconnectCredit(limits.ReconnectCalls, establishedAt))
	assert.Equal(t, wire.Credit{Calls: limits.ReconnectCalls, Bytes: limits.Standing.Bytes}, w.GetAvailable(wire.LaneFresh, establishedAt))
	for range limits.ReconnectCalls {
		w.Acquire(wire.LaneFresh, 100)
		w.Release(wire.LaneFresh, 100, establishedAt)
	}
	assert.False(t, w.ReserveReconnectCredit(1, establishedAt), "the credit does not return")

	w = newWindow()
	assert.True(t, w.ReserveReconnectCredit(2, establishedAt))
	w.Acquire(wire.LaneFresh, limits.Standing.Bytes)
	assert.False(t, w.GetAvailable(wire.LaneFresh, establishedAt).Covers(wire.Credit{Calls: 1, Bytes: 1}), "the byte limit applies")

	assert.False(t, newWindow().ReserveReconnectCredit(1, establishedAt+reconnectPeriod))
}
