package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// listPopOrder queues one input per word of arrivals, whose first letter selects its kind, and pops them all.
func listPopOrder(arrivals string) string {
	var queue inputQueue
	names := map[input]string{}
	for name := range strings.FieldsSeq(arrivals) {
		in := map[byte]input{
			'f': &frameInput{},
			'h': &frameInput{frame: wire.Frame{Messages: []wire.Message{&wire.Hello{}}}},
			'a': &operation{class: classAttempt},
			'u': &operation{class: classClient},
			's': &operation{},
		}[name[0]]
		names[in] = name
		queue.push(in)
	}
	var order []string
	for _, in := range queue.popAll() {
		order = append(order, names[in])
	}
	return strings.Join(order, " ")
}

func TestInputClassesTakeTurns(t *testing.T) {
	require.Equal(t, "f1 a1 u1 f2 a2 u2 a3 u3", listPopOrder("u1 u2 u3 a1 a2 a3 f1 f2"))
}

func TestNoInputOvertakesHello(t *testing.T) {
	require.Equal(t, "f1 a1 f2 f3 h a2 u1 s1 f4", listPopOrder("f1 f2 f3 a1 h f4 a2 u1 s1"))
}

func TestControlInputFollowsEarlierTransactions(t *testing.T) {
	require.Equal(t, "u1 u2 u3 s1 u4", listPopOrder("u1 u2 u3 s1 u4"))
}

func TestTransactionAfterBurstDoesNotWaitForIt(t *testing.T) {
	burst := strings.Repeat("u ", 2*maxFIFOClientInputs)
	require.Equal(t, 1, slices.Index(strings.Fields(listPopOrder(burst+"u-last")), "u-last"))
	order := strings.Fields(listPopOrder(burst + strings.Repeat("f ", 10) + "h u-last"))
	require.Less(t, slices.Index(order, "h"), slices.Index(order, "u-last"))
}
