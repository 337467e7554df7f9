package mux_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// countingNetwork counts the frames that its handler receives.
type countingNetwork struct {
	base.Network
	base.NetworkHandler
	frameCount *int
}

func (n *countingNetwork) Listen(address string, handler base.NetworkHandler) error {
	n.NetworkHandler = handler
	return n.Network.Listen(address, n)
}

func (n *countingNetwork) HandleFrame(conn base.Conn, frame []byte) {
	*n.frameCount++
	n.NetworkHandler.HandleFrame(conn, frame)
}

// startCountingNode starts a node of service "a" that adds its received frames to frameCount.
func (f *fixture) startCountingNode(name string, frameCount *int) *mux.Mux {
	return f.startCountingFollower(name, "", frameCount)
}

// startCountingFollower is startCountingNode for a node that names leader as the node of every instance.
func (f *fixture) startCountingFollower(name, leader string, frameCount *int) *mux.Mux {
	physical := &countingNetwork{Network: f.newNetwork(name), frameCount: frameCount}
	started := mux.New(mux.Options{
		Node: name, Service: "a", Scheduler: f.processes[name], GetDirectory: func() *directory.Snapshot { return f.snapshot },
		FindLeader: func(string) (string, uint64) { return leader, 0 },
	})
	assert.NoError(f.t, started.Listen(physical, name+":1"))
	return started
}

func (f *fixture) listNodesOfServiceA(nodeCount int) (names []string) {
	var entries []directory.Instance
	for index := range nodeCount {
		name := fmt.Sprint("a-", index)
		names, entries = append(names, name), append(entries, directory.Instance{Name: name, Service: "a", Address: name + ":1"})
	}
	var err error
	f.snapshot, err = directory.NewWithServices([]directory.Service{{Name: "a", Instances: 64}}, entries...)
	assert.NoError(f.t, err)
	return names
}

func TestCongestedNodeSearchesLessOften(t *testing.T) {
	frameCounts := map[int]int{}
	for _, timeoutFactor := range []int{1, 10} {
		runFixture(t, func(f *fixture) {
			var frameCount int
			names := f.listNodesOfServiceA(8)
			dialer := f.startNode(names[0])
			dialer.CheckContacts(nil, timeoutFactor, false)
			for _, name := range names[1:] {
				f.startCountingNode(name, &frameCount)
			}
			f.processes[names[1]].Pause()
			f.processes[names[2]].Pause()
			endpoint := dialer.NewInstanceEndpoint("a.0", 1)
			f.listen(endpoint)
			for _, instance := range f.snapshot.ListServiceNames("a")[1:] {
				endpoint.Dial(instance, "")
			}
			f.Sleep(2 * time.Second)
			frameCount = 0
			f.Sleep(6 * time.Second)
			frameCounts[timeoutFactor] = frameCount
		})
	}
	assert.Positive(t, frameCounts[10])
	assert.Less(t, 5*frameCounts[10], frameCounts[1])
}
