package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Lost commits may have fired any tick up to the recovery. The clock of the recovering node can be behind, as on a new host, so the
// recovery also reads the wall clocks of the peers that it scans, and skips the ticks that are due by their median.

// queryPeerWallClock precedes each record query until the peer of s has answered.
func (m *Machine) queryPeerWallClock(s *session) {
	if !m.recovery.hasWallClock(s.peer.name) {
		m.sendAfterCommit(s, &wire.WallClockQuery{SentAt: m.now.Monotonic})
	}
}

func (r *recoveryState) hasWallClock(peer string) bool { return r.peerWallTimes[peer] != 0 }

// skipTicksDueAtPeers is part of FinishRecovery after a loss of commits. The other instances of this service may run on the same
// new hosts, so the clocks of the other services also form a median of their own.
func (m *Machine) skipTicksDueAtPeers() {
	var allTimes, otherServiceTimes []base.WallTime
	for name, wall := range m.recovery.peerWallTimes {
		allTimes = append(allTimes, wall)
		if peer, _ := m.directory.GetInstance(name); peer.Service != m.self.Service {
			otherServiceTimes = append(otherServiceTimes, wall)
		}
	}
	state := &m.editMeta().Schedules
	state.LostThrough = max(state.LostThrough, computeLowerMedian(allTimes), computeLowerMedian(otherServiceTimes))
}

// computeLowerMedian sorts times, and returns the latest time that more than half of them have reached, or 0 if there are none.
func computeLowerMedian(times []base.WallTime) base.WallTime {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
