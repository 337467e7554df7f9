package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestCallsAvoidASlowCalleeUntilItRecovers(t *testing.T) {
	const callCount, callInterval = 600, 100 * time.Millisecond
	m, unbound := &Machine{}, &call{task: task{method: newMethod(testMethod)}}
	s := &session{channel: &channel{}, handshake: handshake{hello: &wire.Hello{StandingCredit: wire.Credit{Calls: 1, Bytes: 1}}}}
	healthy, tested := &window{session: s}, &window{session: s}
	countTestedCalls := func(latency time.Duration) (count int) {
		for range callCount {
			m.now.Monotonic += callInterval
			if m.chooseWindow([]*window{healthy, tested}, wire.LaneFresh, unbound) == tested {
				tested.latency.addSample(m.now.Monotonic, latency)
				count++
			} else {
				healthy.latency.addSample(m.now.Monotonic, time.Millisecond)
			}
		}
		return count
	}
	require.Equal(t, callCount/2, countTestedCalls(3*time.Millisecond))
	require.Less(t, countTestedCalls(100*time.Millisecond), callCount/100)
	require.Greater(t, countTestedCalls(time.Millisecond), callCount/3)
}
