package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestRecoverySkipsOnlyTicksThatAreDueAtMostPeers(t *testing.T) {
	const slow, correct, fast base.WallTime = 100, 200, 300
	for name, timesByService := range map[string]map[string][]base.WallTime{
		"one fast peer of two":    {"callee": {correct, fast}},
		"one fast sibling":        {"caller": {fast}, "callee": {correct}},
		"one slow peer of three":  {"callee": {slow, correct, correct}},
		"slow siblings":           {"caller": {slow, slow, slow}, "callee": {correct}},
		"only siblings":           {"caller": {correct}},
		"only siblings are exact": {"caller": {correct, correct}, "callee": {slow}},
	} {
		m := newTestPair(LongHandler).caller.machine
		m.recovery = &recoveryState{peerWallTimes: map[string]base.WallTime{}}
		var peers []directory.Instance
		for service, times := range timesByService {
			for _, wall := range times {
				peer := directory.Instance{Name: fmt.Sprintf("peer-%d", len(peers)), Service: service, Address: fmt.Sprintf("127.0.0.1:%d", len(peers)+1)}
				peers, m.recovery.peerWallTimes[peer.Name] = append(peers, peer), wall
			}
		}
		var err error
		m.directory, err = directory.New(peers...)
		require.NoError(t, err)
		m.skipTicksDueAtPeers()
		assert.Equal(t, correct, m.meta.Schedules.LostThrough, name)
	}
}
