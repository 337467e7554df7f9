package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyLossAfterKeptCallsExplainsUnaccountedPeriod(t *testing.T) {
	loss, attempt := event{Kind: diskReplaced, Instance: "peer"}, event{Kind: attemptStarted, Instance: "peer", Token: "a"}
	planned, keptRows := planShortCall("a"), []event{{Kind: resultRow, Token: "a"}}
	assert.True(t, mayHaveLostSharedCalls([]event{planned, attempt, loss}, "peer", keptRows))
	assert.True(t, mayHaveLostSharedCalls([]event{loss, planned, attempt}, "peer", nil))
	assert.False(t, mayHaveLostSharedCalls([]event{loss, planned, attempt}, "peer", keptRows))
	assert.False(t, mayHaveLostSharedCalls([]event{loss}, "other", nil))
}
