// Package witness keeps a host's confirmations on other hosts, so that they are checked after the host has been destroyed.
//
// The witnesses of a host are itself and the next two. Its nodes send them the totals of their confirmed calls, and the
// witnesses repeat those to each other, so a replaced host learns them again. Totals only grow, so a lost, repeated or late
// datagram does no harm.
package witness

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	witnessCount = 3
	// sendInterval is the longest time by which a witness lags behind a confirmation, apart from the network.
	sendInterval   = 10 * time.Millisecond
	repeatInterval = time.Second
	// maxEpochsPerDatagram keeps a datagram below the usual MTU.
	maxEpochsPerDatagram = 20
	maxDatagramBytes     = 2048
)

// Ring describes the hosts of a run.
type Ring struct {
	RunID string
	// Addresses has the UDP address of each host.
	Addresses []string
}

type datagram struct {
	RunID     string
	HostIndex int
	Totals    checker.EpochTotals
}

// sender ignores every error, because witnesses are down or cut off at times.
type sender struct {
	ring        Ring
	connections map[int]net.Conn
}

func (s *sender) sendTotals(ctx context.Context, hostIndex int, totals checker.EpochTotals) {
	for epochs := range slices.Chunk(slices.Sorted(maps.Keys(totals)), maxEpochsPerDatagram) {
		message := datagram{RunID: s.ring.RunID, HostIndex: hostIndex, Totals: make(checker.EpochTotals)}
		for _, epoch := range epochs {
			message.Totals[epoch] = totals[epoch]
		}
		content, _ := json.Marshal(message) //nolint:errchkjson // It holds only numbers and strings.
		for distance := range min(witnessCount, len(s.ring.Addresses)) {
			index := (hostIndex + distance) % len(s.ring.Addresses)
			if s.connections[index] == nil {
				s.connections[index], _ = new(net.Dialer).DialContext(ctx, "udp", s.ring.Addresses[index])
			}
			if s.connections[index] != nil {
				_, _ = s.connections[index].Write(content)
			}
		}
	}
}

func (s *sender) closeConnections() {
	for _, connection := range s.connections {
		if connection != nil {
			_ = connection.Close() // It buffers nothing.
		}
	}
}

// Reporter sends the confirmations of one process to the witnesses of its host.
type Reporter struct {
	// mutex guards totals and changed, which has the part of totals that has yet to be sent.
	mutex           sync.Mutex
	totals, changed checker.EpochTotals
	hasChanged      chan struct{}
}

// NewReporter returns a Reporter that sends nothing until Run is called.
func NewReporter() *Reporter {
	return &Reporter{totals: make(checker.EpochTotals), changed: make(checker.EpochTotals), hasChanged: make(chan struct{}, 1)}
}

// WrapRecorder returns a Recorder that passes every event to next, and reports the confirmed calls.
func (r *Reporter) WrapRecorder(next checker.Recorder) checker.Recorder {
	return checker.RecorderFunc(func(event checker.Event) {
		next.Record(event)
		if !event.ConfirmsCall() {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.totals.AddCall(event.CallID)
		r.changed[event.CallID.Epoch] = r.totals[event.CallID.Epoch]
		select {
		case r.hasChanged <- struct{}{}:
		default:
		}
	})
}

// Run returns when ctx ends.
func (r *Reporter) Run(ctx context.Context, ring Ring, hostIndex int) {
	s := sender{ring: ring, connections: make(map[int]net.Conn)}
	defer s.closeConnections()
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.hasChanged:
		}
		r.mutex.Lock()
		changed := r.changed
		r.changed = make(checker.EpochTotals)
		r.mutex.Unlock()
		s.sendTotals(ctx, hostIndex, changed)
		process.Sleep(ctx, sendInterval)
	}
}

// Totals holds the confirmed calls that a witness knows, by the index of the host that confirmed them.
type Totals map[int]checker.EpochTotals

// Serve receives totals on connection, and repeats them to the other witnesses, until ctx ends. It accesses totals
// only under mutex, and closes connection.
func Serve(ctx context.Context, connection net.PacketConn, ring Ring, totals Totals, mutex sync.Locker) {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer connection.Close()
	receiver.Go(func() {
		buffer := make([]byte, maxDatagramBytes)
		for {
			size, _, err := connection.ReadFrom(buffer)
			if err != nil {
				return
			}
			var message datagram
			if json.Unmarshal(buffer[:size], &message) != nil || message.RunID != ring.RunID || message.HostIndex < 0 {
				continue
			}
			mutex.Lock()
			if totals[message.HostIndex] == nil {
				totals[message.HostIndex] = make(checker.EpochTotals)
			}
			totals[message.HostIndex].RaiseTo(message.Totals)
			mutex.Unlock()
		}
	})
	s := sender{ring: ring, connections: make(map[int]net.Conn)}
	defer s.closeConnections()
	for process.SleepUntil(ctx, time.Now().Add(repeatInterval)) == nil {
		copied := make(Totals)
		mutex.Lock()
		for hostIndex, known := range totals {
			copied[hostIndex] = maps.Clone(known)
		}
		mutex.Unlock()
		for hostIndex, known := range copied {
			s.sendTotals(ctx, hostIndex, known)
		}
	}
}
