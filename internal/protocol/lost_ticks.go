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
// new hosts, so their clocks form a median of their own.
func (m *Machine) skipTicksDueAtPeers() {
	timesByIsOwnService := map[bool][]base.WallTime{}
	for name, wall := range m.recovery.peerWallTimes {
		peer, _ := m.directory.GetInstance(name)
		isOwnService := peer.Service == m.self.Service
		timesByIsOwnService[isOwnService] = append(timesByIsOwnService[isOwnService], wall)
	}
	state := &m.editMeta().Schedules
	for _, times := range timesByIsOwnService {
		slices.Sort(times)
		state.LostThrough = max(state.LostThrough, times[len(times)/2])
	}
}
