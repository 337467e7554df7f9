package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestInterleaveInputsKeepsOrderWithinEachKind(t *testing.T) {
	// Upper-case letters stand for the operations of attempts.
	for queued, expected := range map[string]string{"": "", "ABCDab": "AaBbCD", "abcA": "Aabc", "ab": "ab", "AB": "AB"} {
		var inputs []input
		letters := map[input]rune{}
		for _, letter := range queued {
			op := &operation{isFromAttempt: letter < 'a'}
			inputs, letters[op] = append(inputs, op), letter
		}
		interleaveInputs(inputs)
		var actual []rune
		for _, in := range inputs {
			actual = append(actual, letters[in])
		}
		require.Equal(t, expected, string(actual))
	}
}

func TestAttemptDoesNotOvertakeHello(t *testing.T) {
	hello := &frameInput{frame: wire.Frame{Messages: []wire.Message{&wire.Hello{}}}}
	earlier, later := &operation{isFromAttempt: true}, &operation{isFromAttempt: true}
	inputs := []input{&frameInput{}, &frameInput{}, earlier, hello, &frameInput{}, later}
	interleaveInputs(inputs)
	require.Same(t, earlier, inputs[0])
	require.Same(t, hello, inputs[3])
	require.Same(t, later, inputs[4])
}
