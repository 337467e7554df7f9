package engine

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// listPopOrder queues one input per word of arrivals, whose first letter selects its kind, and pops them all after delay.
func listPopOrder(delay time.Duration, arrivals string) string {
	var queue inputQueue
	names := map[input]string{}
	for name := range strings.FieldsSeq(arrivals) {
		in := map[byte]input{
			'f': &frameInput{},
			'h': &frameInput{frame: wire.Frame{Messages: []wire.Message{&wire.Hello{}}}},
			'l': &frameInput{conn: &loopbackConn{}, frame: wire.Frame{Messages: []wire.Message{&wire.Hello{}}}},
			'a': &operation{class: classAttempt},
			'u': &operation{class: classClient},
			's': &operation{},
		}[name[0]]
		names[in] = name
		queue.push(in)
	}
	queue.now += delay
	var order []string
	for _, in := range queue.popAll() {
		order = append(order, names[in])
	}
	return strings.Join(order, " ")
}

func TestInputClassesTakeTurns(t *testing.T) {
	require.Equal(t, "f1 a1 u1 f2 a2 u2 a3 u3", listPopOrder(0, "u1 u2 u3 a1 a2 a3 f1 f2"))
}

func TestNoInputOvertakesHello(t *testing.T) {
	require.Equal(t, "f1 a1 f2 f3 h a2 u1 s1 f4", listPopOrder(0, "f1 f2 f3 a1 h f4 a2 u1 s1"))
}

func TestControlInputFollowsEarlierTransactions(t *testing.T) {
	require.Equal(t, "u1 u2 u3 s1 u4", listPopOrder(0, "u1 u2 u3 s1 u4"))
}

func TestDelayedTransactionsAreServedFromBothEnds(t *testing.T) {
	require.Equal(t, "u1 u5 u2 u4 u3", listPopOrder(2*maxFIFODelay, "u1 u2 u3 u4 u5"))
	require.Equal(t, "f1 u1 f2 u2 f3 u3 h u4", listPopOrder(2*maxFIFODelay, "u1 u2 u3 f1 f2 f3 h u4"))
}

func TestLoopbackHelloDoesNotDelayNewestTransaction(t *testing.T) {
	require.Equal(t, "f1 u1 f2 u4 f3 u2 l u3", listPopOrder(2*maxFIFODelay, "u1 u2 u3 f1 f2 f3 l u4"))
}

func TestBothEndsOfDelayedTransactionsGetEqualTime(t *testing.T) {
	var queue inputQueue
	durations := map[input]time.Duration{}
	for _, duration := range []time.Duration{10 * time.Millisecond, time.Millisecond} {
		for range 100 {
			in := &operation{class: classClient}
			durations[in] = duration
			queue.push(in)
		}
	}
	queue.now += 2 * maxFIFODelay
	counts := map[time.Duration]int{}
	for range 55 {
		duration := durations[queue.pop()]
		queue.chargeDuration(duration)
		counts[duration]++
	}
	require.Equal(t, map[time.Duration]int{10 * time.Millisecond: 5, time.Millisecond: 50}, counts)
}

func TestBurstOfOneSourceDelaysNoOtherSource(t *testing.T) {
	var queue inputQueue
	const burstSource, otherSource = 1, 2
	for index := range 1000 {
		if queue.push(&operation{class: classClient, source: burstSource}); index/10 == 50 {
			queue.push(&operation{class: classClient, source: otherSource})
		}
	}
	queue.now += 2 * maxFIFODelay
	counts := map[Source]int{}
	for range 20 {
		counts[queue.pop().(*operation).source]++
		queue.chargeDuration(time.Millisecond)
	}
	require.Equal(t, map[Source]int{burstSource: 10, otherSource: 10}, counts)
}

func TestHandshakePassesFramesOfOtherConnectionsOnly(t *testing.T) {
	var queue inputQueue
	conn, hello := &loopbackConn{}, wire.Frame{Messages: []wire.Message{&wire.Hello{}}}
	for range 100 {
		queue.push(&frameInput{})
	}
	inputs := []input{
		&connectionEvent{conn: conn, isOpening: true}, &frameInput{conn: conn, frame: hello},
		&frameInput{conn: conn}, &frameInput{conn: conn, frame: hello}, &connectionEvent{conn: conn},
	}
	for _, in := range inputs {
		queue.push(in)
	}
	order := queue.popAll()
	var indexes []int
	for _, in := range inputs {
		indexes = append(indexes, slices.Index(order, in))
	}
	require.Equal(t, []int{0, 2, 102, 103, 104}, indexes)
	require.Empty(t, queue.newConnections)
}

func TestInputClassesShareTime(t *testing.T) {
	var queue inputQueue
	for range 1000 {
		queue.push(&frameInput{})
		queue.push(&operation{class: classAttempt})
		queue.push(&operation{class: classClient})
	}
	durations := map[inputClass]time.Duration{classNetwork: time.Millisecond, classAttempt: 20 * time.Millisecond, classClient: time.Millisecond}
	totals := map[inputClass]time.Duration{}
	for totals[classClient] < 200*time.Millisecond {
		class := getInputClass(queue.pop())
		totals[class] += durations[class]
		queue.chargeDuration(durations[class])
	}
	require.InEpsilon(t, totals[classClient], totals[classAttempt], 0.15)
	require.InEpsilon(t, networkWeight*totals[classClient], totals[classNetwork], 0.15)
}
