package apitest_test

import (
	"context"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// filteredNetwork passes the messages of each inbound frame through a filter, one frame at a time.
type filteredNetwork struct {
	base.Network
	base.NetworkHandler
	mutex  sync.Mutex
	filter func([]wire.Message) []wire.Message
}

func (n *filteredNetwork) Listen(address string, handler base.NetworkHandler) error {
	n.NetworkHandler = handler
	return n.Network.Listen(address, n)
}

func (n *filteredNetwork) HandleFrame(conn base.Conn, data []byte) {
	if frame, err := wire.DecodeFrame(data); err == nil && !mux.IsMultiplexed(data) {
		n.mutex.Lock()
		frame.Messages = n.filter(frame.Messages)
		n.mutex.Unlock()
		if len(frame.Messages) == 0 {
			return
		}
		data = wire.AppendFrame(nil, frame)
	}
	n.NetworkHandler.HandleFrame(conn, data)
}

// filterInboundMessages takes effect at the node's next start.
func filterInboundMessages(node *kerneltest.Node, filter func([]wire.Message) []wire.Message) {
	node.Environment.WrapNetwork = func(network base.Network) base.Network { return &filteredNetwork{Network: network, filter: filter} }
}

// dropInboundMessages drops the messages of type T while the returned flag is set.
func dropInboundMessages[T wire.Message](node *kerneltest.Node) *atomic.Bool {
	isEnabled := new(atomic.Bool)
	filterInboundMessages(node, func(messages []wire.Message) []wire.Message {
		return slices.DeleteFunc(messages, func(message wire.Message) bool { return isEnabled.Load() && isType[T](message) })
	})
	return isEnabled
}

func isType[T wire.Message](message wire.Message) bool {
	_, ok := message.(T)
	return ok
}

// replayCalls makes the callee receive each earlier call twice more, in the frame of every later
// call. It returns the code of the latest refusal that the caller received for a sequence number.
func replayCalls(caller, callee *kerneltest.Node) (getRefusal func(wire.Sequence) any) {
	var earlierCalls []wire.Message
	filterInboundMessages(callee, func(messages []wire.Message) []wire.Message {
		if index := slices.IndexFunc(messages, isType[*wire.Call]); index >= 0 {
			messages, earlierCalls = slices.Concat(earlierCalls, messages, earlierCalls, messages[index:index+1]), append(earlierCalls, messages[index])
		}
		return messages
	})
	var refusals sync.Map
	filterInboundMessages(caller, func(messages []wire.Message) []wire.Message {
		for _, message := range messages {
			if refusal, ok := message.(*wire.Refusal); ok {
				refusals.Store(refusal.Sequence, refusal.Code)
			}
		}
		return messages
	})
	caller.Environment.AdjustLimits = func(limits *base.Limits) { limits.AckDelay = time.Millisecond }
	return func(sequence wire.Sequence) any {
		code, _ := refusals.Load(sequence)
		return code
	}
}

// collectRuns waits for the GC of the callee's finished runs, and restarts it 30 days later.
func collectRuns(t *testing.T, caller, callee *kerneltest.Node) {
	t.Helper()
	kerneltest.WaitUntil(t, "ack of the result", func() bool { return getPeerStats(callee, caller).OpenRuns == 0 })
	clock := installClock(callee)
	callee.Restart()
	laterID := completeCall(t, callee, refund, 0)
	waitForExpiry(t, callee, laterID, clock.elapseFiveMinutes)
	clock.restartAfter(30 * 24 * time.Hour)
}

func TestDuplicateIsRefusedThirtyDaysAfterGC(t *testing.T) {
	_, caller, callee := newPair(t)
	getRefusal := replayCalls(caller, callee)
	startNode(callee, handleCharge, handleRefund)
	startNode(caller)
	completeCall(t, caller, charge, 1)
	collectRuns(t, caller, callee)

	completeCall(t, caller, charge, 2)
	kerneltest.WaitUntil(t, "refusal of the duplicate", func() bool { return getRefusal(1) == callkernel.CodeExpired })
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}

func TestFrameOfMixedDuplicatesStallsNothing(t *testing.T) {
	ctx, caller, callee := newPair(t)
	getRefusal := replayCalls(caller, callee)
	blocker := newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt), handleRefund)
	startNode(caller)
	completeCall(t, caller, refund, 1)
	collectRuns(t, caller, callee)
	caller.WaitForState(kerneltest.Call(caller, charge, 2), callkernel.StateRunning)
	completeCall(t, caller, refund, 3)

	// This frame has a collected, a running, a finished and a new call, each twice.
	completeCall(t, caller, refund, 4)
	blocker.release()
	require.NoError(t, caller.Kernel.Drain(ctx))
	require.NoError(t, callee.Kernel.Drain(ctx))
	require.Equal(t, callkernel.CodeExpired, getRefusal(1))
	require.Len(t, blocker.arrivals, 1)
	require.Equal(t, []int{2}, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1, 0, 3, 4}, listEffects(t, callee, "refund"))
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	for request, input := range []string{
		"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"callkernel/1\n\x01\x00\x00\x03abc",
		"callkernel/1\n\x01\xff\xff\xff",
	} {
		conn, err := net.Dial("tcp", callee.Address)
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(kerneltest.Timeout)))
		_, err = io.WriteString(conn, input)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "input %q", input)
		require.NoError(t, conn.Close())
		completeCall(t, caller, charge, request)
	}
}

func issueCertificate(t *testing.T, node *kerneltest.Node, authority *certs.Authority, name string) {
	node.Config.Insecure, node.Config.TLS = false, new(callkernel.TLSConfig(certstest.IssueFiles(t, authority, certs.RoleInstance, name)))
}

func TestCallWaitsWhileCertificateIsWrong(t *testing.T) {
	_, caller, callee := newPair(t)
	authority := certstest.NewAuthority(t)
	issueCertificate(t, callee, authority, "payments-1")
	startNode(callee, handleCharge)

	issueCertificate(t, caller, authority, "booking-2")
	require.ErrorContains(t, caller.Open(), "booking-2")

	issueCertificate(t, caller, certstest.NewAuthority(t), "booking-1")
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	kerneltest.WaitUntil(t, "certificate error", func() bool { return strings.Contains(getPeerStats(caller, callee).LastError, "certificate") })
	require.Empty(t, listEffects(t, callee, "charge"))

	issueCertificate(t, caller, authority, "booking-1")
	caller.Restart()
	requireDone(t, caller, charge, id, 1)
}

func TestStalledPeersDoNotBlockHealthyPeer(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1", "stalled-1", "stopped-1")
	caller, callee, stalled := nodes[0], nodes[1], nodes[2]
	blocker := newLatch()
	defer blocker.release()
	filterInboundMessages(stalled, func(messages []wire.Message) []wire.Message {
		if slices.ContainsFunc(messages, isType[*wire.Call]) {
			_ = blocker.blockAttempt(ctx, nil, 0) // The peer stops reading its socket.
		}
		return messages
	})
	upload := callkernel.NewMethod[[]byte, []byte]("stalled", "upload", callkernel.WithCodec(callkernel.BytesCodec{}))
	startNode(stalled, func(k *callkernel.Kernel) {
		upload.HandleTx(k, func(context.Context, *callkernel.Tx, []byte) ([]byte, error) { return nil, nil })
	})
	startNode(callee, handleCharge)
	startNode(caller)

	blockedIDs := slices.Concat(callRange(caller, callkernel.NewMethod[int, int]("stopped", "charge"), 100), callRange(caller, refund, 100))
	for range 4 {
		blockedIDs = append(blockedIDs, kerneltest.Call(caller, upload, make([]byte, 1<<20)))
	}
	receiveValue(t, blocker.arrivals)
	requireAllDone(t, caller, charge, callRange(caller, charge, 100))
	for _, id := range blockedIDs {
		require.Equal(t, callkernel.StatePending, caller.GetStatus(id).State)
	}
}

// dialRecorder sends the time of each dial.
type dialRecorder struct {
	base.Network
	dialTimes chan time.Time
}

func (r dialRecorder) Dial(peer, address string) {
	r.dialTimes <- time.Now()
	r.Network.Dial(peer, address)
}

func TestProbesOfStoppedPeerDoNotScaleWithBacklog(t *testing.T) {
	const backlogSize, probeCount = 3000, 6
	_, caller, callee := startPair(t, handleCharge, handleRefund)
	completeCall(t, caller, refund, 0)
	callee.Stop()
	ids := callRange(caller, charge, backlogSize)
	dialTimes := make(chan time.Time, 10*backlogSize)
	caller.Environment.WrapNetwork = func(network base.Network) base.Network { return dialRecorder{network, dialTimes} }
	caller.Restart()

	first := receiveValue(t, dialTimes)
	for range probeCount - 2 {
		receiveValue(t, dialTimes)
	}
	require.Greater(t, receiveValue(t, dialTimes).Sub(first), 50*time.Millisecond, "%d probes without backoff", probeCount)
	callee.Start()
	requireAllDone(t, caller, charge, ids)
	require.Less(t, len(dialTimes), 100)
	require.Equal(t, makeRange(backlogSize), mergeEffects(t, caller.Cluster.Nodes, "charge"))
}

func TestNewAddressEndsDialToUnresponsiveOldAddress(t *testing.T) {
	ctx, caller, callee := newPair(t)
	unresponsiveServer := httptest.NewUnstartedServer(nil)
	defer unresponsiveServer.Close()
	instances := callee.Config.Directory.ListInstances()
	calleeIndex := slices.IndexFunc(instances, func(instance callkernel.Instance) bool { return instance.Name == callee.Config.Instance })
	instances[calleeIndex].Address = unresponsiveServer.Listener.Addr().String()
	directory, err := callkernel.NewDirectory(instances...)
	require.NoError(t, err)
	caller.Config.Directory = directory

	// The callee's dials are refused, so only the caller can open a connection.
	instances[calleeIndex].Address, instances[1-calleeIndex].Address = callee.Address, kerneltest.ReserveAddress(t)
	require.NoError(t, callee.Config.Directory.Replace(instances...))
	startNode(callee, handleRefund)
	startNode(caller)
	id := kerneltest.Call(caller, refund, 1)
	accepted, err := unresponsiveServer.Listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	instances[1-calleeIndex].Address = caller.Address
	require.NoError(t, directory.Replace(instances...))
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second) // That is half of the handshake timeout.
	defer cancel()
	_, err = refund.Wait(ctx, caller.Kernel, id)
	require.NoError(t, err)
}
