// Package witness keeps a host's confirmations on other hosts, so that they are checked after the host has been destroyed.
//
// The witnesses of a host are itself and the next two. Its nodes send them the totals of their confirmed calls, and the
// witnesses repeat those to each other, so a replaced host learns them again. Totals only grow, so a lost, repeated or late
// datagram does no harm.
package witness

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/rawio"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	witnessCount = 3
	// sendInterval is the longest time by which a witness lags behind a confirmation, apart from the network.
	sendInterval   = 10 * time.Millisecond
	repeatInterval = time.Second
	// receiveInterval is how long datagrams stay in the receiver's socket, which holds a few hundred.
	receiveInterval = 25 * time.Millisecond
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
			if connection, isDialed := s.connections[index].(*net.UDPConn); isDialed {
				sendDatagram(connection, content)
			}
		}
	}
}

// sendDatagram uses a raw system call. An ordinary one would wake the runtime's monitor thread after each commit of the node.
func sendDatagram(connection *net.UDPConn, content []byte) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Write(func(descriptor uintptr) bool {
			_, err := rawio.Send(descriptor, content)
			return !errors.Is(err, syscall.EAGAIN)
		})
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
	for sentAt := (time.Time{}); ; sentAt = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-r.hasChanged:
		}
		process.Sleep(ctx, sendInterval-time.Since(sentAt))
		runtime.Gosched() // The other calls of the same commit join this datagram.
		r.mutex.Lock()
		changed := r.changed
		r.changed = make(checker.EpochTotals)
		select {
		case <-r.hasChanged:
		default:
		}
		r.mutex.Unlock()
		s.sendTotals(ctx, hostIndex, changed)
	}
}

// Totals holds the confirmed calls that a witness knows, by the index of the host that confirmed them.
type Totals map[int]checker.EpochTotals

// Socket receives datagrams outside the runtime's poller. A wake-up for each would take a noticeable share of a one-core host.
type Socket struct {
	descriptor int
	// Address is the local one.
	Address string
}

// Listen returns a Socket that Serve closes.
func Listen(ctx context.Context, address string) (Socket, error) {
	connection, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return Socket{}, err
	}
	defer connection.Close()
	raw, err := connection.(*net.UDPConn).SyscallConn()
	if err != nil {
		return Socket{}, err
	}
	socket := Socket{Address: connection.LocalAddr().String()}
	controlErr := raw.Control(func(descriptor uintptr) { socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return socket, errors.Join(controlErr, err)
}

// receiveTotals merges the datagrams that have arrived into totals.
func (s Socket) receiveTotals(runID string, totals Totals, mutex sync.Locker) {
	var buffer [maxDatagramBytes]byte
	for {
		size, err := rawio.Receive(uintptr(s.descriptor), buffer[:])
		if err != nil {
			return
		}
		var message datagram
		if json.Unmarshal(buffer[:size], &message) != nil || message.RunID != runID || message.HostIndex < 0 {
			continue
		}
		mutex.Lock()
		if totals[message.HostIndex] == nil {
			totals[message.HostIndex] = make(checker.EpochTotals)
		}
		totals[message.HostIndex].RaiseTo(message.Totals)
		mutex.Unlock()
	}
}

// Serve receives totals on socket, and repeats them to the other witnesses, until ctx ends. It accesses totals
// only under mutex, and closes socket.
func Serve(ctx context.Context, socket Socket, ring Ring, totals Totals, mutex sync.Locker) {
	defer unix.Close(socket.descriptor) //nolint:errcheck // It has sent nothing.
	s := sender{ring: ring, connections: make(map[int]net.Conn)}
	defer s.closeConnections()
	for repeatedAt := time.Now(); process.SleepUntil(ctx, time.Now().Add(receiveInterval)) == nil; {
		if socket.receiveTotals(ring.RunID, totals, mutex); time.Since(repeatedAt) < repeatInterval {
			continue
		}
		repeatedAt = time.Now()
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
