package forwarding

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/system"
)

// routelessHost is a new process that has yet to publish its routes.
type routelessHost struct{ Host }

func (routelessHost) GetLeader(string) Leader { return Leader{} }

func TestLeaderClockIsReadBeforeItsRouteIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processID = 7
		f := New(routelessHost{}, Options{Scheduler: system.NewScheduler(), Lifetime: t.Context()})
		conn, notificationCount := &congestedConn{frames: make(chan []byte, 10)}, 0
		f.requests.conns["leader"] = conn
		followClock := func() bool {
			return f.FollowLeaderClock("payments.0", "leader", processID, time.Minute, func() { notificationCount++ })
		}
		require.True(t, followClock())
		synctest.Wait()
		require.Len(t, conn.frames, 1)
		require.True(t, followClock())

		f.mutex.Lock()
		for _, pending := range f.requests.pending {
			pending.answer = &response{clock: processTime{processID, time.Hour}}
			pending.signal.Notify()
		}
		f.mutex.Unlock()
		synctest.Wait()
		monotonic, isKnown := f.ReadProcessClock(processID)
		require.True(t, isKnown)
		require.Equal(t, time.Hour, monotonic)
		require.False(t, followClock())
		require.Equal(t, 1, notificationCount)
	})
}
