package wire

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// newSampleFrame returns one message of each kind, with every field set.
func newSampleFrame() Frame {
	id := base.CallID{Epoch: 0x1122334455667788, Counter: 300}
	method := base.MethodName{Service: "payments", Name: "charge"}
	credit := Credit{Calls: 8, Bytes: 65536}
	lateResult := LateResult{ChannelTag: 4, Method: method, Status: Status{Sequence: 11, CallID: id, RunID: 41, State: base.StateDone}}
	return Frame{
		Header: Header{ChannelTag: 0x0102030405060708, Position: base.Position{Epoch: 0xa1a2a3a4a5a6a7a8, Commit: 1000}},
		Messages: []Message{
			&Hello{
				MinVersion: 1, MaxVersion: 3, From: "booking-1", To: "payments-1", Incarnation: 11,
				Predecessors: []base.Incarnation{9, 10}, SeenIncarnation: 22, SeenPosition: base.Position{Epoch: 23, Commit: 24},
				Retired: []base.Incarnation{21}, Ready: true, Claim: true, Established: true, Draining: true, StandingCredit: credit,
			},
			&Call{
				Sequence: 5, CallID: id, Method: method, Shard: 1023, Lane: LaneBacklog, Deadline: 1_800_000_000_000_000_000,
				Metadata: map[string]string{"tenant": "a", "locale": "b"}, Request: []byte(`{"cents":1}`),
			},
			&Cancel{Sequence: 6, CallID: id, Method: method, Number: 2, IsDeadline: true},
			&Probe{Sequence: 7},
			&Refusal{Sequence: 8, Code: base.CodeExpired},
			&Status{
				Sequence: 9, CallID: id, RunID: 40, Counter: 3, State: base.StateFailed, Attempt: 4, CancelNumber: 2,
				Rejected: true, AckNow: true, Progress: "half", Error: &base.Error{Code: "declined", Message: "no funds"},
				Response: []byte("null"),
			},
			&Ack{Sequence: 10, Counter: 3},
			&Demand{Method: method, Turn: 11, Calls: 500_000, RequestBytes: 256},
			&Grant{Method: method, Turn: 12, Credit: credit},
			&LeaseRequest{Method: method},
			&Lease{Method: method, Credit: credit},
			&Report{},
			&ReportAck{Commit: 999},
			&Drain{},
			&DrainAck{},
			&lateResult,
			&LateAck{RunID: 41},
			&RecordQuery{After: 50},
			&RecordPage{
				After: 50, Next: 60, Runs: []LateResult{lateResult},
				Calls: []RetainedCall{{ChannelTag: 3, Sequence: 12, CallID: id, Method: method, State: base.StateDone, RunID: 42}},
			},
			&DrainNotice{},
			&Dependency{Sequence: 13, Trace: Trace{Waiter: id, Blocker: 299, IsIndirect: true}},
			&LateDependency{CallID: base.CallID{Epoch: 7, Counter: 8}, Trace: Trace{Waiter: id, Blocker: 299, IsIndirect: true}},
			&DrainWait{},
			&Hello{MinVersion: 2, MaxVersion: 3, From: "a", To: "b", Incarnation: 11, SeenIncarnation: 22, SeenDrain: DrainedAndRemoved},
			&Drain{IsRemoval: true},
			&ShardQuery{Nonce: 14},
			&ShardReport{Nonce: 14, Held: directory.ShardSet{1, 128}, Instances: []string{"trucks-1", "trucks-2"}},
			&Call{Sequence: 14, CallID: id, Method: method, Terms: &CallTerms{Timeout: 300_000_000, IsCompensation: true}},
			&BatchProbe{Number: 2, Sequences: []Sequence{15, 16, 300}},
			&BatchProbeReply{Number: 2, Missing: []Sequence{15}, Held: []Sequence{300}},
			&Throttle{Method: method, IsActive: true},
			&LeaseRequest{Method: method, Calls: 2000},
			&Demand{Method: method, Turn: 11, Calls: 500_000, RequestBytes: 256, HasSpareCredit: true},
			&OutcomeQuery{Calls: []RetainedCall{{ChannelTag: 3, Sequence: 12, CallID: id, Method: method, State: base.StateInDoubt, RunID: 42}}},
			&OutcomeReport{Calls: []RetainedCall{{ChannelTag: 3, Sequence: 12, CallID: id, Method: method, State: base.StateFailed, RunID: 42}}},
			&SignalBatch{Sequence: 17, After: 2, Signals: []Signal{{Name: "ok", Payload: []byte("1")}}},
			&SignalAck{Sequence: 17, Count: 3},
			&Drain{IsRemoval: true, Schedules: []ScheduleCursor{{Name: "n", Fingerprint: 5, Through: 6}}},
			&Hello{MinVersion: 2, MaxVersion: 4, From: "a", To: "b", Incarnation: 11, Clock: 7_000_000_000, IsDrained: true},
			&ClockQuery{SentAt: 5_000_000_000},
			&ClockReport{QueriedAt: 5_000_000_000, Clock: 7_000_000_000},
			&Call{Sequence: 14, CallID: id, Method: method, Terms: &CallTerms{Timeout: 300_000_000, ExpiresBy: 7_300_000_000, Origin: id}},
			&RecordPage{After: 60, Summary: &RecordSummary{
				CollectedThrough: 55, CollectedUntil: 1_800_000_000_000_000_000, Channels: []ChannelSummary{{Incarnation: 21, LastSent: 30, LastReceived: 4}},
			}},
			&WallClockQuery{SentAt: 5},
			&WallClockReport{QueriedAt: 5, Clock: 7},
			&Hello{MinVersion: 5, MaxVersion: 6, From: "a", To: "b", Incarnation: 11, Clock: 7, HasReplicas: true},
			&Status{Sequence: 9, CallID: id, RunID: 40, Counter: 3, State: base.StateDone, CallerEpoch: 0x2122232425262728},
			&Refusal{Sequence: 8, Code: base.CodeUnknownCall, CallerEpoch: 0x2122232425262728},
			&Call{Sequence: 15, CallID: id, Method: method, Terms: &CallTerms{Tags: EncodeCallTags("key", map[string]string{"a": "b"})}},
			&RecordPage{After: 3, Next: 9, Tags: []TaggedCall{{id, EncodeCallTags("key", nil)}}},
			&RecordPage{After: 9, Summary: &RecordSummary{CollectedThrough: 2}, Tags: []TaggedCall{{id, EncodeCallTags("key", nil)}}},
			&Call{Sequence: 16, CallID: id, Method: method, Terms: &CallTerms{Precedence: Precedence{Priority: -3, FairnessKey: "tenant"}}},
			&PermitDemand{
				Limit: "provider", LinkID: 7, Number: 2, SentAt: 9, Count: 5, LastGrant: 3, Priority: 1, KeyCount: 6, Validity: 8, IsHome: true,
				Reports: []PermitReport{{Grant: 3, Count: 1, Age: 4}, {Grant: 3, Count: 2, IsUnused: true}},
			},
			&PermitGrant{Limit: "provider", LinkID: 7, Number: 4, Count: 5, ExpiresAt: 17},
			&ShareQuery{Limit: "provider", Nonce: 5, Fingerprint: 6},
			&ShareReport{Limit: "provider", Nonce: 5, HasChanged: true},
			&Status{Sequence: 9, CallID: id, RunID: 40, Counter: 3, State: base.StateFailed, HasNoEffect: true, RecordsStarts: true},
			&EffectQuery{CallID: id, Origin: base.CallID{Epoch: 7, Counter: 8}, Method: method},
			&EffectReport{CallID: id, State: EffectUndone},
			&RecordPage{
				After: 3, Summary: &RecordSummary{CollectedThrough: 2}, ResponseDigests: []uint64{0x0102030405060708},
				Calls: []RetainedCall{
					{ChannelTag: 5, Sequence: 9, CallID: id, Method: base.MethodName{Service: "a", Name: "b"}, State: base.StateDone, RunID: 40},
				},
			},
			&LateCancel{CallID: id, Number: 1, IsResumable: true},
		},
	}
}

// newAcceptedFrame is newSampleFrame with Hellos that offer a supported version.
func newAcceptedFrame() Frame {
	frame := newSampleFrame()
	for _, message := range frame.Messages {
		if hello, isHello := message.(*Hello); isHello {
			hello.MaxVersion = max(hello.MaxVersion, MinVersion)
		}
	}
	return frame
}

func encodeMessage(message Message) []byte {
	return AppendMessage(AppendHeader(nil, newSampleFrame().Header), message)
}

// A fixture has one frame per line, for each message that its version added. Released builds send
// these bytes, so it never changes.
func TestEncodingMatchesFixtureOfEveryVersion(t *testing.T) {
	var lines []string
	for version := 1; version <= MaxVersion; version++ {
		fixture, err := os.ReadFile(fmt.Sprintf("testdata/version%d.hex", version))
		require.NoError(t, err)
		lines = append(lines, strings.Fields(string(fixture))...)
	}
	sample := newSampleFrame()
	require.Len(t, lines, len(sample.Messages))
	for index, message := range sample.Messages {
		require.Equal(t, lines[index], hex.EncodeToString(encodeMessage(message)), "%T", message)
	}
}

func TestRoundTrip(t *testing.T) {
	differentMethods := Frame{Messages: []Message{
		&Call{Sequence: 1, Shard: NoShard, Method: base.MethodName{Service: "a", Name: "b"}},
		&Call{Sequence: 2, Method: base.MethodName{Service: "a", Name: "c"}},
	}}
	unassignedShard := Frame{Messages: []Message{
		&Call{Sequence: 1, Method: base.MethodName{Service: "a", Name: "b"}, Terms: &CallTerms{AllowsUnassignedShard: true}},
	}}
	for _, expected := range []Frame{newAcceptedFrame(), {}, differentMethods, unassignedShard} {
		decoded, err := DecodeFrame(AppendFrame(nil, expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func requireMalformed(t *testing.T, data []byte, expectedText string) {
	t.Helper()
	frame, err := DecodeFrame(data)
	require.ErrorContains(t, err, expectedText)
	require.Equal(t, base.CodeMalformedFrame, base.GetCode(err))
	require.Zero(t, frame)
}

func TestTruncatedFramesAreRefused(t *testing.T) {
	headerLength := len(AppendHeader(nil, newSampleFrame().Header))
	for _, message := range newAcceptedFrame().Messages {
		data := encodeMessage(message)
		for length := range data {
			if length != headerLength {
				requireMalformed(t, data[:length], "")
			}
		}
	}
}

func TestInvalidFieldsAreRefused(t *testing.T) {
	longText := strings.Repeat("x", base.MaxTextBytes+1)
	for expectedText, message := range map[string]Message{
		`From is "a\nb"`:       &Hello{MinVersion: 2, MaxVersion: 5, From: "a\nb", To: "b", Incarnation: 1},
		"Retired is 0":         &Hello{MinVersion: 2, MaxVersion: 5, From: "a", To: "b"},
		"Sequence is 0":        &Probe{},
		"Held length is 4097":  &BatchProbeReply{Held: make([]Sequence, MaxProbedCalls+1)},
		"Shard is 1024":        &Call{Sequence: 1, Shard: base.ShardCount},
		"Shard is -2":          &Call{Sequence: 1, Shard: -2},
		"Lane is 2":            &Call{Sequence: 1, Lane: LaneCount},
		"Deadline is -1":       &Call{Sequence: 1, Deadline: -1},
		"Metadata length":      &Call{Sequence: 1, Metadata: map[string]string{"k": longText[1:]}},
		"Method length":        &Call{Sequence: 1, Method: base.MethodName{Name: longText}},
		"CallID.Counter":       &Call{Sequence: 1, CallID: base.CallID{Counter: 1 << 63}},
		"Number is 0":          &Cancel{Sequence: 1},
		`Code is "panic"`:      &Refusal{Sequence: 1, Code: base.CodePanic},
		"State is 0":           &Status{Sequence: 1},
		"State is 7":           &Status{Sequence: 1, State: 7},
		"State is in_doubt":    &Status{Sequence: 1, State: base.StateInDoubt},
		"Progress length":      &Status{Sequence: 1, State: base.StateRunning, Progress: longText},
		"Error.Message length": &Status{Sequence: 1, State: base.StateFailed, Error: &base.Error{Message: longText}},
		"Counter is":           &Ack{Sequence: 1, Counter: 1 << 63},
		"Calls is -1":          &Demand{Calls: -1},
		"Credit.Bytes is -1":   &Grant{Credit: Credit{Bytes: -1}},
		"Blocker is":           &Dependency{Sequence: 1, Trace: Trace{Blocker: 1 << 63}},
		"Next is 5":            &RecordPage{After: 5, Next: 5},
		"Commit is":            &ReportAck{Commit: 1 << 63},
	} {
		requireMalformed(t, encodeMessage(message), expectedText)
	}
	requireMalformed(t, append(encodeMessage(&Report{}), 200), "message 1 has unknown kind 200")
	requireMalformed(t, append(encodeMessage(&Report{}), bytes.Repeat([]byte{byte(kindReport)}, maxFrameMessages)...), "more than")
}

func TestHelloWithoutCommonVersion(t *testing.T) {
	data := append(AppendHeader(nil, Header{}), byte(kindHello), 8, 9)
	_, err := DecodeFrame(append(data, "\xff fields of a future layout"...))
	require.Equal(t, base.CodeUnsupportedVersion, base.GetCode(err))
	require.ErrorContains(t, err, "the peer supports wire versions 8 to 9; this build supports 5 to 7")

	_, err = DecodeFrame(encodeMessage(&Hello{MinVersion: 2, MaxVersion: 4, From: "a", To: "b", Incarnation: 1}))
	require.Equal(t, base.CodeUnsupportedVersion, base.GetCode(err))
	require.ErrorContains(t, err, "stop all nodes of its service")
}

func FuzzDecodeFrame(f *testing.F) {
	for _, message := range newAcceptedFrame().Messages {
		f.Add(encodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := DecodeFrame(data)
		if err != nil {
			require.Contains(t, []base.Code{base.CodeMalformedFrame, base.CodeUnsupportedVersion}, base.GetCode(err))
			return
		}
		decodedAgain, err := DecodeFrame(AppendFrame(nil, frame))
		require.NoError(t, err)
		require.Equal(t, frame, decodedAgain)
	})
}

// BenchmarkCall reports the cost per 256-byte call in a frame of 64.
func BenchmarkCall(b *testing.B) {
	var frame Frame
	for index := range 64 {
		frame.Messages = append(frame.Messages, &Call{
			Sequence: Sequence(1_000_000 + index), Method: base.MethodName{Service: "payments", Name: "charge"}, Request: make([]byte, 256),
		})
	}
	data := AppendFrame(nil, frame)
	b.Run("encode", func(b *testing.B) {
		for range b.N / len(frame.Messages) {
			AppendFrame(data[:0], frame)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for range b.N / len(frame.Messages) {
			_, err := DecodeFrame(data)
			require.NoError(b, err)
		}
	})
}

func TestOnlyRequestsOfShortFramesEndWithReset(t *testing.T) {
	for _, payloadBytes := range []int{1, base.MaxBorrowedFrameBytes + 1} {
		payload := bytes.Repeat([]byte{1}, payloadBytes)
		id := base.CallID{Epoch: 1, Counter: 1}
		data := AppendFrame(nil, Frame{Messages: []Message{
			&Call{Sequence: 1, CallID: id, Method: base.MethodName{Service: "payments", Name: "charge"}, Request: payload},
			&Status{Sequence: 1, CallID: id, RunID: 1, Counter: 1, State: base.StateDone, Response: payload},
		}})
		var decoder Decoder
		frame, err := decoder.Decode(data)
		require.NoError(t, err)
		isBorrowed := len(data) <= base.MaxBorrowedFrameBytes
		if isBorrowed {
			clear(data)
		}
		request, response := frame.Messages[0].(*Call).Request, frame.Messages[1].(*Status).Response
		detachedRequest := DetachPayload(request)
		decoder.Reset()
		require.Equal(t, payload, response)
		require.Equal(t, payload, detachedRequest)
		require.Equal(t, isBorrowed, request[0] == 0)
	}
}
