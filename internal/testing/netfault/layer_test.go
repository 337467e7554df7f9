package netfault

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	peerName   = "payments-1"
	probeCount = 1000
)

var testHeader = wire.Header{ChannelTag: 7, Position: base.Position{Epoch: 1, Commit: 2}}

// fixture is both the network under a layer and the kernel above it.
type fixture struct {
	base.Network
	base.NetworkHandler
	layer *Layer
	// layerHandler receives the events of inner, and wrapped is the kernel's view of inner.
	layerHandler   base.NetworkHandler
	inner, wrapped base.Conn

	mutex     sync.Mutex
	delivered [directionCount][]wire.Sequence
}

// fakeConn is inbound and has no TLS, so only its Hello names the peer.
type fakeConn struct {
	base.Conn
	send func(frame []byte)
}

func (*fakeConn) Peer() string        { return "" }
func (c *fakeConn) Send(frame []byte) { c.send(frame) }

func (f *fixture) Listen(_ string, handler base.NetworkHandler) error {
	f.layerHandler = handler
	return nil
}

func (*fixture) Close() error                            { return nil }
func (f *fixture) HandleOpen(conn base.Conn)             { f.wrapped = conn }
func (f *fixture) HandleFrame(_ base.Conn, frame []byte) { f.collectProbes(Inbound, frame) }
func (*fixture) HandleClose(base.Conn, error)            {}

func (f *fixture) collectProbes(direction Direction, data []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	frame := decodeFrame(data)
	for _, message := range frame.Messages {
		if probe, ok := message.(*wire.Probe); ok && frame.Header == testHeader {
			f.delivered[direction] = append(f.delivered[direction], probe.Sequence)
		}
	}
}

func newFixture(t testing.TB, layer *Layer) *fixture {
	t.Helper()
	f := &fixture{layer: layer}
	require.NoError(t, layer.Wrap(f, system.NewScheduler()).Listen("", f))
	f.inner = &fakeConn{send: func(frame []byte) { f.collectProbes(Outbound, frame) }}
	f.layerHandler.HandleOpen(f.inner)
	f.transferMessages(Inbound, &wire.Hello{MinVersion: wire.MinVersion, MaxVersion: wire.MaxVersion, From: peerName, To: "booking-1", Incarnation: 1})
	return f
}

func (f *fixture) transferMessages(direction Direction, messages ...wire.Message) {
	frame := wire.AppendFrame(nil, wire.Frame{Header: testHeader, Messages: messages})
	if direction == Outbound {
		f.wrapped.Send(frame)
		clear(frame) // A sender may reuse its buffer.
	} else {
		f.layerHandler.HandleFrame(f.inner, frame)
	}
}

func (f *fixture) transferProbes(direction Direction) {
	probes := make([]wire.Message, probeCount)
	for index := range probes {
		probes[index] = &wire.Probe{Sequence: wire.Sequence(index + 1)}
	}
	f.transferMessages(direction, probes...)
}

// takeDelivered returns and forgets the probes that have arrived after delay.
func (f *fixture) takeDelivered(direction Direction, delay time.Duration) (delivered []wire.Sequence) {
	time.Sleep(delay)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delivered, f.delivered[direction] = f.delivered[direction], nil
	return delivered
}

func runInBothDirections(t *testing.T, test func(t *testing.T, f *fixture, direction Direction)) {
	for name, direction := range map[string]Direction{"outbound": Outbound, "inbound": Inbound} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, New(Options{Seed: 1})), direction) })
		})
	}
}

func TestFaultsAreCountedAndFollowTheSeed(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		runFaults := func(f *fixture) []wire.Sequence {
			f.layer.SetFaults(AllPeers, direction, Faults{Loss: 0.2, Duplication: 0.1, Reordering: 0.3})
			f.transferProbes(direction)
			return f.takeDelivered(direction, time.Second)
		}
		delivered := runFaults(f)
		counters := f.layer.GetCounters()
		assert.InDelta(t, 200, counters.Dropped, 50)
		assert.InDelta(t, 80, counters.Duplicated, 30)
		assert.InDelta(t, 240, counters.Reordered, 50)
		assert.Len(t, delivered, probeCount+int(counters.Duplicated-counters.Dropped))
		assert.False(t, slices.IsSorted(delivered))
		assert.Equal(t, delivered, runFaults(newFixture(t, New(Options{Seed: 1}))))
		assert.NotEqual(t, delivered, runFaults(newFixture(t, New(Options{Seed: 2}))))
	})
}

func TestPartitionAffectsOneDirectionOfOneLink(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		opposite := direction.getOpposite()
		f.layer.SetPartitioned(peerName, direction, true)
		f.layer.SetPartitioned("docks-1", opposite, true)
		f.transferProbes(direction)
		f.transferProbes(opposite)
		assert.Empty(t, f.takeDelivered(direction, time.Second))
		assert.Len(t, f.takeDelivered(opposite, 0), probeCount)
		f.layer.Heal()
		f.transferProbes(direction)
		assert.Len(t, f.takeDelivered(direction, 0), probeCount)
	})
}

func TestDelayedFramesEndWithTheirConnection(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		f.layer.SetFaults(peerName, direction, Faults{Delay: time.Second})
		f.transferProbes(direction)
		assert.Empty(t, f.takeDelivered(direction, time.Second-1))
		assert.Len(t, f.takeDelivered(direction, 1), probeCount)
		f.transferProbes(direction)
		f.layerHandler.HandleClose(f.inner, nil)
		assert.Empty(t, f.takeDelivered(direction, time.Minute))
	})
}

func TestCapturesAreReplayedAfterARestartAndAHandshake(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		f.layer.SetFaults(peerName, direction, Faults{Capture: 1, ReplayDelay: time.Minute})
		f.transferProbes(direction)
		assert.Len(t, f.takeDelivered(direction, time.Minute-1), probeCount)
		f = newFixture(t, f.layer)
		assert.EqualValues(t, probeCount, f.layer.GetCounters().Captured, "a Hello is not captured")
		f.layer.Heal()
		assert.Empty(t, f.takeDelivered(direction, time.Hour))
		f.transferMessages(Inbound, new(wire.Report))
		assert.Equal(t, 10, f.layer.ReplayCaptures(10))
		assert.Len(t, f.takeDelivered(direction, 0), 10)
		assert.Len(t, f.takeDelivered(direction, time.Minute), probeCount-10)
	})
}

func TestReplayedCallIsRepeatedUntilTheCalleeAnswers(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, _ *fixture, direction Direction) {
		f, id := newFixture(t, New(Options{AnswerTimeout: time.Second})), base.CallID{Epoch: 1, Counter: 1}
		f.layer.SetFaults(peerName, direction, Faults{Capture: 1})
		for sequence := range wire.Sequence(3) {
			f.transferMessages(direction, &wire.Call{Sequence: sequence + 1, CallID: id, Method: base.MethodName{Service: "payments", Name: "charge"}})
		}
		require.Equal(t, 3, f.layer.ReplayCaptures(3))
		f.transferMessages(direction.getOpposite(),
			&wire.Refusal{Sequence: 1, Code: base.CodeExpired}, &wire.Refusal{Sequence: 1, Code: base.CodeExpired},
			&wire.Status{Sequence: 2, CallID: id, RunID: 1, Counter: 1, State: base.StateRunning},
			&wire.Refusal{Sequence: 3, Code: base.CodeUnknownCall})
		time.Sleep(2500 * time.Millisecond)
		expected := Counters{Captured: 3, Replayed: 3, ReplayedCalls: 3, ReplaysRefused: 1, ReplaysAnswered: 1, ReplaysRepeated: 2}
		assert.Equal(t, expected, f.layer.GetCounters())

		f.transferMessages(direction.getOpposite(), &wire.Refusal{Sequence: 3, Code: base.CodeExpired})
		time.Sleep(time.Minute)
		expected.ReplaysRefused++
		assert.Equal(t, expected, f.layer.GetCounters())
	})
}

func TestForgetCaptures(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		f.layer.SetFaults(AllPeers, direction, Faults{Capture: 1})
		f.transferProbes(direction)
		f.layer.ForgetCaptures("docks-1")
		assert.Equal(t, 1, f.layer.ReplayCaptures(1))
		f.layer.ForgetCaptures(peerName)
		assert.Zero(t, f.layer.ReplayCaptures(1))
	})
}

func TestForgetCapturesCoversMessagesInFlight(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, direction Direction) {
		f.layer.SetFaults(AllPeers, direction, Faults{Capture: 1})
		f.layer.ForgetCaptures("docks-1")
		f.transferProbes(direction)
		assert.Equal(t, 1, f.layer.ReplayCaptures(1))
		f.layer.ForgetCaptures(peerName)
		f.transferProbes(direction)
		assert.Zero(t, f.layer.ReplayCaptures(1))
	})
}

func TestObserversSeeSendsBeforeFaultsAndReceivesAfter(t *testing.T) {
	var history checker.History
	receivedCount := 0
	f := newFixture(t, New(Options{
		OnSend:    NewRunRecorder("booking-1", &history, func() time.Time { return time.Unix(0, 5) }),
		OnReceive: func(string, wire.Message) { receivedCount++ },
	}))
	f.layer.SetPartitioned(AllPeers, Outbound, true)
	f.layer.SetPartitioned(AllPeers, Inbound, true)
	id := base.CallID{Epoch: 1, Counter: 1}
	newStatus := func(state base.State, isRejected bool) wire.Message {
		return &wire.Status{Sequence: 1, CallID: id, RunID: 4, Counter: 1, State: state, Rejected: isRejected, Error: &base.Error{Code: "declined"}}
	}
	f.transferMessages(Outbound, newStatus(base.StateRunning, false), newStatus(base.StateFailed, true), newStatus(base.StateFailed, false))
	f.transferProbes(Inbound)
	assert.Equal(t, 1, receivedCount, "only the Hello arrived")
	assert.Equal(t, checker.History{{
		Kind: checker.KindRunEnded, Time: 5, Instance: "booking-1", Peer: peerName, CallID: id, State: base.StateFailed, Number: 4, Code: "declined",
	}}, history)
}

func TestValidateRejectsValuesOutOfRange(t *testing.T) {
	require.NoError(t, Faults{Loss: 1, Delay: time.Second}.Validate())
	require.ErrorContains(t, Faults{Loss: 5}.Validate(), "loss 5")
	require.ErrorContains(t, Faults{Jitter: -time.Second}.Validate(), "jitter -1s")
}

func BenchmarkSendWithoutFaults(b *testing.B) {
	f := newFixture(b, New(Options{}))
	f.inner.(*fakeConn).send = func([]byte) {}
	frame := wire.AppendFrame(nil, wire.Frame{Header: testHeader, Messages: []wire.Message{new(wire.Report)}})
	for b.Loop() {
		f.wrapped.Send(frame)
	}
}
