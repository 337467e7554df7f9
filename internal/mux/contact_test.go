package mux_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// refusingNetwork counts dials, each of which fails after a millisecond.
type refusingNetwork struct {
	base.Network
	scheduler base.Scheduler
	handler   base.NetworkHandler
	dialCount int
}

func (n *refusingNetwork) Listen(_ string, handler base.NetworkHandler) error {
	n.handler = handler
	return nil
}

func (n *refusingNetwork) Dial(peer, _ string) {
	n.dialCount++
	n.scheduler.AfterFunc(time.Millisecond, func() { n.handler.HandleDialError(peer, assert.AnError) })
}

// In an overloaded fleet, every node suspects ever new peers.
func TestDialsToUnresponsivePeersAreBounded(t *testing.T) {
	const peerCount, duration = 100, time.Minute
	var entries []directory.Instance
	for index := range peerCount + 1 {
		entries = append(entries, directory.Instance{Name: fmt.Sprint("a-", index), Service: "a", Address: fmt.Sprintf("a-%d:1", index)})
	}
	snapshot, err := directory.NewWithServices(nil, entries...)
	require.NoError(t, err)
	for timeoutFactor, maxDialCount := range map[int]int{1: 180, 10: 60} {
		w := world.New(world.Options{Seed: 1})
		require.NoError(t, w.Run(func() {
			physical := &refusingNetwork{scheduler: w.NewProcess("a-0", new(world.Clock))}
			node := mux.New(mux.Options{
				Node: "a-0", Service: "a", Scheduler: physical.scheduler, GetDirectory: func() *directory.Snapshot { return snapshot },
			})
			assert.NoError(t, node.Listen(physical, "a-0:1"))
			var other mux.ContactReport
			for _, entry := range entries[1:] {
				other.Reached = append(other.Reached, mux.ReachedPeer{Peer: mux.Peer{Service: "a", Target: entry.Name}, TimeoutFactor: 1})
			}
			for w.Elapsed() < duration {
				for _, entry := range entries[1:] {
					node.SuspectNode(entry.Name)
				}
				node.CheckContacts([]mux.ContactReport{other}, timeoutFactor, false)
				w.Sleep(tickInterval)
			}
			assert.Positive(t, physical.dialCount)
			assert.LessOrEqual(t, physical.dialCount, maxDialCount, "timeoutFactor %d", timeoutFactor)
		}))
	}
}

// A node from DNS that has only dialed this one has no known address, so nothing probes it once its link has closed.
func TestPeerThatCannotBeProbedIsNotReportedAsReached(t *testing.T) {
	runFixture(t, func(f *fixture) {
		names := f.listNodesOfServiceA(2)
		watcher, peer := f.startNode(names[0]), f.startNode(names[1])
		others := []mux.ContactReport{{Unresponsive: []mux.Peer{{Service: "a", Target: names[1]}}}}
		checkContacts := func() []mux.ReachedPeer {
			f.listNodesOfServiceA(1)
			own, _ := watcher.CheckContacts(others, 1, false)
			return own.Reached
		}
		assert.Empty(t, checkContacts())

		f.listNodesOfServiceA(2)
		f.listen(watcher.NewNodeEndpoint("test", false))
		endpoint := peer.NewNodeEndpoint("test", false)
		f.listen(endpoint)
		endpoint.Dial(names[0], "")
		f.Sleep(100 * time.Millisecond)
		assert.NoError(t, peer.Close())
		f.Sleep(100 * time.Millisecond)
		assert.Len(t, checkContacts(), 1)

		checkContacts()
		assert.Empty(t, checkContacts())
	})
}
