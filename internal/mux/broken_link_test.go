package mux_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

const tickInterval = 200 * time.Millisecond

// contactNode is a node whose network delays its dials, drops the frames of one peer, and counts both.
type contactNode struct {
	*mux.Mux
	base.Network
	base.NetworkHandler
	scheduler             base.Scheduler
	endpoint              *mux.Endpoint
	events                *recorder
	timeoutFactor         int
	dialDelay             time.Duration
	refusesDials          bool
	droppedPeer           string
	dialCount, frameCount int
	report                mux.ContactReport
}

func (n *contactNode) Listen(address string, handler base.NetworkHandler) error {
	n.NetworkHandler = handler
	return n.Network.Listen(address, n)
}

func (n *contactNode) Close() error { return n.Network.Close() }

func (n *contactNode) Dial(peer, address string) {
	n.dialCount++
	n.scheduler.AfterFunc(n.dialDelay, func() {
		if n.refusesDials {
			n.HandleDialError(peer, assert.AnError)
		} else {
			n.Network.Dial(peer, address)
		}
	})
}

func (n *contactNode) HandleFrame(conn base.Conn, frame []byte) {
	if n.frameCount++; n.droppedPeer == "" || conn.Peer() != n.droppedPeer {
		n.NetworkHandler.HandleFrame(conn, frame)
	}
}

// startContactNodes starts three nodes of service "a", of which the first has a stream to each of peerCount nodes of service "b".
func (f *fixture) startContactNodes(peerCount int) (service, peers []*contactNode) {
	var entries []directory.Instance
	for index := range 3 + peerCount {
		name := fmt.Sprint("a-", index)
		if index >= 3 {
			name = fmt.Sprint("b-", index-3)
		}
		entries = append(entries, directory.Instance{Name: name, Service: name[:1], Address: name + ":1"})
	}
	snapshot, err := directory.NewWithServices([]directory.Service{{Name: "a", Replicas: 1}, {Name: "b", Replicas: 1}}, entries...)
	assert.NoError(f.t, err)
	var nodes []*contactNode
	for _, entry := range entries {
		n := &contactNode{Network: f.newNetwork(entry.Name), timeoutFactor: 1}
		n.scheduler = f.processes[entry.Name]
		n.Mux = mux.New(mux.Options{
			Node: entry.Name, Service: entry.Service, Scheduler: n.scheduler, GetDirectory: func() *directory.Snapshot { return snapshot },
			FindLeader: func(string) (string, uint64) { return "", 0 },
		})
		assert.NoError(f.t, n.Mux.Listen(n, entry.Address))
		n.endpoint = n.NewInstanceEndpoint(entry.Name, 1)
		n.events, nodes = f.listen(n.endpoint), append(nodes, n)
		if entry.Service == "b" {
			nodes[0].endpoint.Dial(entry.Name, "")
			f.Sleep(100 * time.Millisecond)
			nodes[0].events.conns[len(nodes)-4].Send([]byte{1})
		}
	}
	f.Sleep(10 * time.Millisecond)
	return nodes[:3], nodes[3:]
}

// runContactTicks returns the time until a node of service reports a broken link, or 0 if none does within duration. As in a node,
// only the one that shares a group with the first, which is the second, gets its unresponsive peers.
func (f *fixture) runContactTicks(service []*contactNode, duration time.Duration) time.Duration {
	for start := f.Elapsed(); f.Elapsed()-start < duration; {
		f.Sleep(tickInterval)
		for index, n := range service {
			var others []mux.ContactReport
			for _, other := range slices.Delete(slices.Clone(service), index, index+1) {
				if others = append(others, other.report); index == 2 {
					others[len(others)-1].Unresponsive = nil
				}
			}
			var broken []mux.Peer
			if n.report, broken = n.CheckContacts(others, n.timeoutFactor, false); len(broken) > 0 {
				return f.Elapsed() - start
			}
		}
	}
	return 0
}

func TestSlowHandshakeIsNoBrokenLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, _ := f.startContactNodes(1)
		service[0].dialDelay = 30 * time.Second
		service[0].SuspectNode("a-2")
		assert.Zero(t, f.runContactTicks(service, 10*time.Second))
		assert.NotEmpty(t, service[1].report.Reached)
		assert.Zero(t, f.runContactTicks(service, time.Minute))
		assert.Empty(t, service[0].report.Unresponsive)
	})
}

func TestPeerThatPausesItsLinkIsNotBehindBrokenLink(t *testing.T) {
	for _, dialDelay := range []time.Duration{0, 30 * time.Second} {
		runFixture(t, func(f *fixture) {
			service, peers := f.startContactNodes(1)
			service[0].dialDelay, service[0].frameCount = dialDelay, 0
			peers[0].events.conns[0].PauseReading()
			assert.Zero(t, f.runContactTicks(service, 10*time.Second))
			assert.LessOrEqual(t, service[0].frameCount, 50)
			assert.Equal(t, 1, service[1].dialCount)
			assert.Zero(t, service[2].dialCount, "a node that no report concerns")
		})
	}
}

// The reporter is congested, so it vouches for a peer for seconds after that has been killed.
func TestOutdatedReportOfKilledPeerCausesNoBrokenLink(t *testing.T) {
	for killDelay := 5 * time.Second; killDelay < 9*time.Second; killDelay += tickInterval {
		runFixture(t, func(f *fixture) {
			service, peers := f.startContactNodes(1)
			service[0].timeoutFactor, service[1].timeoutFactor, service[0].dialDelay = 10, 10, 4*time.Second
			f.hosts["a-0"].ResetConnections()
			assert.Zero(t, f.runContactTicks(service, killDelay+4*time.Second))
			assert.NoError(t, peers[0].Mux.Close())
			assert.Zero(t, f.runContactTicks(service, 30*time.Second), "killDelay %v", killDelay)
		})
	}
}

func TestDialsThatKeepFailingAreBrokenLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, _ := f.startContactNodes(1)
		service[0].refusesDials = true
		f.hosts["a-0"].ResetConnections()
		assert.InDelta(t, 2, f.runContactTicks(service, time.Minute).Seconds(), 1)
	})
}

func TestTimeToNoticeBrokenLinkGrowsLinearlyWithCongestion(t *testing.T) {
	for _, test := range []struct {
		ownFactor, reporterFactor, peerFactor int
		minDelay, maxDelay                    time.Duration
	}{
		{1, 1, 1, 800 * time.Millisecond, 1400 * time.Millisecond},
		{1, 1, 5, 8 * time.Second, 10 * time.Second},
		{1, 5, 1, 8 * time.Second, 12 * time.Second},
		{10, 10, 10, 16 * time.Second, 24 * time.Second},
	} {
		runFixture(t, func(f *fixture) {
			service, peers := f.startContactNodes(1)
			service[0].timeoutFactor, service[1].timeoutFactor = test.ownFactor, test.reporterFactor
			peers[0].CheckContacts(nil, test.peerFactor, false)
			service[0].droppedPeer = "b-0"
			delay := f.runContactTicks(service, time.Minute)
			assert.GreaterOrEqual(t, delay, test.minDelay, "%+v", test)
			assert.LessOrEqual(t, delay, test.maxDelay, "%+v", test)
		})
	}
}

func TestBrokenLinkInUseIsNoticedAmongManyWithFewProbes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, _ := f.startContactNodes(200)
		assert.Zero(t, f.runContactTicks(service, time.Second))
		service[0].frameCount = 0
		assert.Zero(t, f.runContactTicks(service, 10*time.Second))
		assert.LessOrEqual(t, service[0].frameCount, 51)

		service[0].droppedPeer = "b-199"
		for range 2 {
			service[0].events.conns[199].Send([]byte{1})
		}
		assert.InDelta(t, 1.2, f.runContactTicks(service, time.Minute).Seconds(), 0.5)
	})
}

// The peer pauses its link for 20 s, and meanwhile sends a frame every 2 s.
func TestCongestedPeerThatStillSendsGetsFewProbesAndNoTestDial(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, peers := f.startContactNodes(1)
		peers[0].CheckContacts(nil, 10, true)
		assert.Zero(t, f.runContactTicks(service, time.Second))
		service[0].dialCount, peers[0].frameCount = 0, 0
		peers[0].events.conns[0].PauseReading()
		for range 10 {
			peers[0].events.conns[0].Send([]byte{1})
			assert.Zero(t, f.runContactTicks(service, 2*time.Second))
		}
		peers[0].events.conns[0].ResumeReading()
		f.Sleep(100 * time.Millisecond)
		assert.Zero(t, service[0].dialCount)
		assert.LessOrEqual(t, peers[0].frameCount, 60)
	})
}

// After its process has been stopped, the peer answers the reporter 600 ms before the node that has probed it longest.
func TestPeerThatResumesIsNotBehindBrokenLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, peers := f.startContactNodes(1)
		peers[0].CheckContacts(nil, 1, false)
		f.Sleep(2 * time.Second)
		service[0].droppedPeer = "b-0"
		assert.Zero(t, f.runContactTicks(service, 1600*time.Millisecond))
		assert.NotEmpty(t, service[1].report.Reached)
		service[0].droppedPeer = ""
		assert.Zero(t, f.runContactTicks(service, 10*time.Second))
	})
}

// The first node is cut off from the peer and from the reporter's reports, so its probes have backed off when the partition heals.
func TestHealedPartitionIsNoBrokenLink(t *testing.T) {
	for length := time.Second; length < 5*time.Second; length += tickInterval {
		runFixture(t, func(f *fixture) {
			service, peers := f.startContactNodes(1)
			peers[0].CheckContacts(nil, 2, true)
			service[0].droppedPeer = "b-0"
			for range length / tickInterval {
				f.Sleep(tickInterval)
				service[0].report, _ = service[0].CheckContacts(nil, 1, false)
				service[1].report, _ = service[1].CheckContacts([]mux.ContactReport{service[0].report}, 1, false)
			}
			service[0].droppedPeer = ""
			assert.Zero(t, f.runContactTicks(service, 10*time.Second), "length %v", length)
		})
	}
}

// A congested reporter vouches for the peer at first, and then one that is not congested, which shortens the test.
func TestShortenedTestBlamesNoPeerThatAnswers(t *testing.T) {
	checkShortenedTest(t, 1)
	checkShortenedTest(t, 50) // The rotating probe then rarely reaches the peer.
}

func checkShortenedTest(t *testing.T, peerCount int) {
	for congestedTicks := range 12 {
		runFixture(t, func(f *fixture) {
			service, _ := f.startContactNodes(peerCount)
			peer := mux.Peer{Service: "b", Target: "b-0"}
			for tick := range 20 {
				reached := mux.ReachedPeer{Peer: peer, TimeoutFactor: 1}
				if tick < congestedTicks {
					reached.TimeoutFactor = 10
				}
				f.Sleep(tickInterval)
				_, broken := service[0].CheckContacts([]mux.ContactReport{{Unresponsive: []mux.Peer{peer}, Reached: []mux.ReachedPeer{reached}}}, 1, false)
				assert.Empty(t, broken, "tick %d after %d congested ones", tick, congestedTicks)
			}
		})
	}
}

func TestPeerThatIsWatchedForAnotherNodeIsReportedOnceItBecomesUnresponsive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		service, _ := f.startContactNodes(1)
		watcher, peers := service[0], []mux.Peer{{Service: "b", Target: "b-0"}}
		runTicks := func(count int, others ...mux.ContactReport) {
			for range count {
				f.Sleep(tickInterval)
				watcher.report, _ = watcher.CheckContacts(others, 1, false)
			}
		}
		runTicks(2, mux.ContactReport{Unresponsive: peers})
		assert.Len(t, watcher.report.Reached, 1)

		watcher.droppedPeer = "b-0"
		runTicks(4)
		assert.Equal(t, peers, watcher.report.Unresponsive)
	})
}
