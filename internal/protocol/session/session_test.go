package session

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

type recordingConn struct {
	base.Conn
	frames [][]byte
}

func (c *recordingConn) Send(frame []byte) { c.frames = append(c.frames, slices.Clone(frame)) }

// An outbox keeps its buffer, and every message in that would wait for the large one.
func TestLargeMessageBypassesOutboxBuffer(t *testing.T) {
	payload := make([]byte, 2*FrameTargetBytes)
	status := wire.Status{Sequence: 1, State: base.StateDone, Response: payload}
	lateResult := wire.LateResult{Status: status}
	for _, message := range []wire.Message{
		&wire.Call{Sequence: 1, Request: payload}, &status, &lateResult, &wire.RecordPage{Runs: []wire.LateResult{lateResult}},
	} {
		conn := &recordingConn{}
		outbox := NewOutbox(conn, &FrameBuffer{})
		outbox.Send(wire.Header{}, message)
		require.Len(t, conn.frames, 1, "%T", message)
		require.Less(t, cap(outbox.messages), len(payload), "%T", message)
	}
}

func TestDelayedAcksPrecedeProbeReplyInOneFrame(t *testing.T) {
	conn := &recordingConn{}
	outbox := NewOutbox(conn, &FrameBuffer{})
	require.Equal(t, 1, outbox.DelayAck(wire.Ack{Sequence: 1}))
	outbox.Send(wire.Header{}, &wire.Report{})
	outbox.SendAfterAcks(wire.Header{}, &wire.BatchProbeReply{Number: 1})
	require.Error(t, outbox.CheckInvariants())
	outbox.Flush(wire.Header{})
	outbox.Flush(wire.Header{})
	require.NoError(t, outbox.CheckInvariants())
	require.Len(t, conn.frames, 1)
	frame, err := wire.DecodeFrame(conn.frames[0])
	require.NoError(t, err)
	require.Equal(t, []wire.Message{&wire.Report{}, &wire.Ack{Sequence: 1}, &wire.BatchProbeReply{Number: 1}}, frame.Messages)
}

func receiveReply(prober *Prober[string], reply wire.BatchProbeReply) map[string]ProbeResult {
	results := map[string]ProbeResult{}
	prober.ReceiveReply(&reply, func(owner string, result ProbeResult) { results[owner] = result })
	return results
}

func TestReplyDecidesOnlyMessagesThatWereOverdueBeforeItsProbe(t *testing.T) {
	var prober Prober[string]
	var items [6]ProbeItem[string]
	for index, owner := range []string{"missing", "held", "lost status", "sent again"} {
		prober.Add(&items[index], owner, wire.Sequence(index+1))
	}
	prober.Add(&items[4], "cancel", 0)
	require.Error(t, prober.CheckInvariants(false))
	probe, repeatCount := prober.NextProbe()
	require.Equal(t, &wire.BatchProbe{Number: 1, Sequences: []wire.Sequence{1, 2, 3, 4}}, probe)
	require.Zero(t, repeatCount)

	items[3].Reset()
	prober.Add(&items[3], "sent again", 4)
	prober.Add(&items[5], "later", 6)
	probe, repeatCount = prober.NextProbe()
	require.Equal(t, &wire.BatchProbe{Number: 1, Sequences: []wire.Sequence{1, 2, 3}}, probe)
	require.Equal(t, 1, repeatCount)

	reply := wire.BatchProbeReply{Number: 1, Missing: []wire.Sequence{1, 4}, Held: []wire.Sequence{2}}
	require.Empty(t, receiveReply(&prober, wire.BatchProbeReply{Number: 2}))
	expected := map[string]ProbeResult{"missing": Missing, "held": Held, "lost status": Unanswered, "cancel": Unanswered}
	require.Equal(t, expected, receiveReply(&prober, reply))
	probe, _ = prober.NextProbe()
	require.Equal(t, &wire.BatchProbe{Number: 2, Sequences: []wire.Sequence{4, 6}}, probe)
	require.Empty(t, receiveReply(&prober, reply), "a duplicate of the earlier reply")
}

func TestProbesCoverAnyNumberOfCallsInTurn(t *testing.T) {
	var prober Prober[string]
	items := make([]ProbeItem[string], wire.MaxProbedCalls+1)
	for index := range items {
		prober.Add(&items[index], "call", wire.Sequence(index+1))
	}
	for _, expectedLength := range []int{wire.MaxProbedCalls, 1} {
		probe, _ := prober.NextProbe()
		require.Len(t, probe.Sequences, expectedLength)
		receiveReply(&prober, wire.BatchProbeReply{Number: probe.Number})
	}
	probe, _ := prober.NextProbe()
	require.Nil(t, probe)
	require.NoError(t, prober.CheckInvariants(false))
}

func TestTimeoutsAreShortOnlyAfterRecentLoss(t *testing.T) {
	limits := base.NewDefaultLimits()
	timeouts, now := NewTimeouts(&limits, 3000), time.Hour
	timeouts.AddRoundTrip(time.Millisecond)
	listTimeouts := func() (milliseconds []int64) {
		for count := range 4 {
			milliseconds = append(milliseconds, timeouts.GetResendTimeout(now, count, 0).Milliseconds())
		}
		return milliseconds
	}
	require.Equal(t, []int64{200, 800, 3200, 5000}, listTimeouts())
	timeouts.NoteLoss(now)
	require.Equal(t, []int64{20, 40, 80, 160}, listTimeouts())
	now += lossMemory
	require.Equal(t, []int64{200, 800, 3200, 5000}, listTimeouts())
}

func TestAnyFrameEndsUnresponsiveness(t *testing.T) {
	limits := base.NewDefaultLimits()
	timeouts := NewTimeouts(&limits, 2)
	require.True(t, timeouts.NoteTimeout(time.Second))
	require.False(t, timeouts.IsUnresponsive(time.Second+100*time.Millisecond))
	require.True(t, timeouts.IsUnresponsive(2*time.Second))
	require.True(t, timeouts.NoteFrame())
	require.True(t, timeouts.NoteTimeout(20*time.Second))
	require.True(t, timeouts.NoteTimeout(34*time.Second))
	require.False(t, timeouts.NoteTimeout(35*time.Second))
}

func TestBackoffStartsAgainAfterPeerWasNotNeeded(t *testing.T) {
	for idleDuration, isReset := range map[time.Duration]bool{0: false, time.Second: true} {
		dialer := newFailedDialer(8)
		dialer.NoteBackoffEnd(time.Minute)
		dialer.StartDial("address", time.Minute+idleDuration)
		dialer.NoteFailure(time.Minute+idleDuration, nil)
		backoff := new(DialSchedule).ChooseBackoff(dialer, time.Minute+idleDuration, time.Second, 2, rand.New(rand.NewPCG(1, 2)))
		require.Equal(t, isReset, backoff <= 2*minDialBackoff, "a backoff of %s after an idle period of %s", backoff, idleDuration)
	}
}

func newFailedDialer(failureCount int) *Dialer {
	var dialer Dialer
	for range failureCount {
		dialer.NoteFailure(time.Second, errors.New("refused"))
	}
	return &dialer
}

func TestLongUnreachablePeersShareDialTime(t *testing.T) {
	var schedule DialSchedule
	var now time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	chooseBackoff := func(failureCount, instanceCount int) time.Duration {
		return schedule.ChooseBackoff(newFailedDialer(failureCount), now, time.Second, instanceCount, random)
	}
	for range 10 {
		backoff := chooseBackoff(maxRestartFailures+1, 2)
		require.GreaterOrEqual(t, backoff, time.Second/2)
		require.LessOrEqual(t, backoff, time.Second)
		now += time.Millisecond
		require.Equal(t, backoff-time.Millisecond, chooseBackoff(100, 2))
		require.LessOrEqual(t, chooseBackoff(1, 2), minDialBackoff)
		require.GreaterOrEqual(t, chooseBackoff(1, 1000), 125*time.Millisecond)
		now += backoff - time.Millisecond
	}
}
