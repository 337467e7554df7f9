package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

type pausableConn struct {
	base.Conn
	isPaused bool
}

func (c *pausableConn) PauseReading()  { c.isPaused = true }
func (c *pausableConn) ResumeReading() { c.isPaused = false }

func TestConnectionPausesBeyondByteLimitUntilItsFrameIsApplied(t *testing.T) {
	var tested backpressure
	conn := &pausableConn{}
	first, second := &frameInput{conn: conn, size: maxQueuedFrameBytes / 2}, &frameInput{conn: conn, size: maxQueuedFrameBytes / 2}
	tested.admitFrame(first)
	require.False(t, conn.isPaused)
	tested.admitFrame(second)
	tested.releaseFrame(first)
	require.True(t, conn.isPaused)
	tested.releaseFrame(second)
	require.False(t, conn.isPaused)

	tested.admitFrame(first)
	require.False(t, conn.isPaused, "the released frames no longer count")
	tested.isBehind.Store(true)
	tested.admitFrame(&frameInput{conn: conn})
	require.True(t, conn.isPaused)
}
