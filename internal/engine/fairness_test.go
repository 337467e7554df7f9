package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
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
