package wire

import (
	"bytes"
	"testing"
)

func TestListsOfOneFrameShareTheirLimit(t *testing.T) {
	requireMalformed(t, encodeMessage(&OutcomeQuery{Calls: make([]RetainedCall, 200_000)}), "with a list of 200000 elements")
	probe := &BatchProbe{Sequences: make([]Sequence, MaxProbedCalls)}
	for index := range probe.Sequences {
		probe.Sequences[index] = 1
	}
	requireMalformed(t, append(encodeMessage(probe), bytes.Repeat(AppendMessage(nil, probe), 100)...), "with a list of 4096 elements")
}
