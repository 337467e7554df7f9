package replay

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestRenameIsSuspectedAmongStepsWithoutSequence(t *testing.T) {
	renamed := record.StepKey{Kind: record.ValueStep, Name: "charge-deposit"}
	history := NewHistory([]record.Step{
		{StepKey: record.GetErrorKey(renamed), Epoch: 1, Build: 2}, {StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge"}, Epoch: 2},
	}, 3, 2, new(recordingHost))
	require.ErrorContains(t, history.CheckNewEffect(renamed, nil), `may repeat the saved step "charge"`)
}

func TestRepeatedStepWithoutBuildGetsThatOfItsProcess(t *testing.T) {
	hold := record.StepKey{Kind: record.ValueStep, Name: "hold"}
	steps := []record.Step{
		{StepKey: record.GetErrorKey(hold), Epoch: 1},
		{StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge"}, Epoch: 1, Build: 1},
		{StepKey: record.StepKey{Kind: record.ValueStep, Name: "renamed-hold"}, Epoch: 2, Build: 2},
	}
	require.NoError(t, NewHistory(steps[:2], 3, 3, nil).CheckNewEffect(hold, nil))
	require.ErrorContains(t, NewHistory(steps, 3, 3, nil).CheckNewEffect(hold, nil), `may repeat the saved step "renamed-hold"`)
}

func TestStepsWithoutBuildStayDistinctBesideChildWithBuild(t *testing.T) {
	hold, quote := record.StepKey{Kind: record.ValueStep, Name: "hold"}, record.StepKey{Kind: record.ChildStep, Name: "quote"}
	history := NewHistory([]record.Step{
		{StepKey: quote, Epoch: 1, Build: 1},
		{StepKey: record.GetErrorKey(hold), Epoch: 1},
		{StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge"}, Epoch: 2},
	}, 3, 3, nil)
	_, _, err := history.VisitStep(quote)
	require.NoError(t, err)
	require.NoError(t, history.CheckNewEffect(hold, nil))
}

type responseError struct{ Body string }

func (*responseError) Error() string { return "the provider returned status 502" }

func TestReplayRebuildsErrorWithLargeField(t *testing.T) {
	host, operation := new(recordingHost), record.StepKey{Kind: record.ValueStep, Name: "charge"}
	original := &responseError{strings.Repeat("<p>Bad gateway</p>", 2000)}
	var rebuilt *responseError
	require.ErrorAs(t, NewHistory(nil, 1, 1, host).FailOperation(operation, original), &rebuilt)
	rebuilt = nil
	require.ErrorAs(t, NewHistory([]record.Step{host.step}, 1, 1, host).BeginOperation(operation), &rebuilt)
	require.Equal(t, original, rebuilt)
}

type itemsError struct{ Items []struct{ isCharged bool } }

func (*itemsError) Error() string { return "some items have failed" }

func TestErrorKeepsUnexportedFieldsOfItsElements(t *testing.T) {
	original := &itemsError{[]struct{ isCharged bool }{{true}}}
	var found *itemsError
	require.ErrorAs(t, NewHistory(nil, 1, 1, new(recordingHost)).FailOperation(record.StepKey{Kind: record.ValueStep, Name: "charge"}, original), &found)
	require.Equal(t, original, found)
}

func TestRenameIsSuspectedAmongStepsWithoutBuild(t *testing.T) {
	charge := record.StepKey{Kind: record.ValueStep, Name: "charge"}
	checkCharge := func(failedAt base.WallTime, savedEpoch base.Epoch) error {
		return NewHistory([]record.Step{
			{StepKey: record.GetErrorKey(charge), Epoch: 1, SavedAt: failedAt},
			{StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge-deposit"}, Epoch: savedEpoch, SavedAt: 20},
		}, 3, 3, nil).CheckNewEffect(charge, nil)
	}
	require.ErrorContains(t, checkCharge(10, 2), `may repeat the saved step "charge-deposit"`)
	require.NoError(t, checkCharge(10, 1), "one process had both steps")
	require.NoError(t, checkCharge(30, 2), "the step was tried while the other one existed")
}

func TestFailureStepWithoutSequenceIsSavedAgain(t *testing.T) {
	host, key := new(recordingHost), record.StepKey{Kind: record.FailureStep, Name: "insure"}
	require.NoError(t, NewHistory([]record.Step{{StepKey: key, Sequence: 1}}, 1, 1, host).SaveChildFailure(key.Name))
	require.Zero(t, host.step)
	require.NoError(t, NewHistory([]record.Step{{StepKey: key}}, 1, 1, host).SaveChildFailure(key.Name))
	require.Equal(t, key, host.step.StepKey)
}

func TestStepIsNotRetriedIfEffectFollowedErrorThatEarlierReleaseErased(t *testing.T) {
	card, account := record.StepKey{Kind: record.ValueStep, Name: "card"}, record.StepKey{Kind: record.ValueStep, Name: "account"}
	newHistory := func(accountSequence uint64) *History {
		return NewHistory([]record.Step{
			{StepKey: record.GetErrorKey(card), Epoch: 1, Build: 1, FirstSequence: 2, Sequence: 4},
			{StepKey: account, Epoch: 1, Build: 1, Sequence: accountSequence},
		}, 2, 2, nil)
	}
	require.NoError(t, newHistory(1).CheckNewEffect(card, nil))
	history := newHistory(3)
	require.ErrorContains(t, history.CheckNewEffect(card, nil), `Run.DeclareAddedStep("card")`)
	history.DeclareAdded("card")
	require.NoError(t, history.CheckNewEffect(card, nil))
}

func TestErrorOfEarlierReleaseIsReplayedWithoutBecomingPermanent(t *testing.T) {
	card := record.StepKey{Kind: record.ValueStep, Name: "card"}
	value := []byte(`{"count":1,"work_count":0,"error":{"causes":[{"type":"*errors.errorString","message":"outage"}]}}`)
	err := NewHistory([]record.Step{{StepKey: record.GetErrorKey(card), Value: value}}, 2, 2, nil).BeginOperation(card)
	require.EqualError(t, err, "outage")
	require.False(t, base.IsPermanent(err))
}

func TestReturnedErrorOfEarlierReleaseSuspendsRunUntilItsStepIsReplaced(t *testing.T) {
	card, renamed := record.StepKey{Kind: record.ValueStep, Name: "card"}, record.StepKey{Kind: record.ValueStep, Name: "card-again"}
	value := []byte(`{"count":1,"work_count":0,"error":{"causes":[{"type":"*errors.errorString","message":"outage"}]}}`)
	steps := []record.Step{{StepKey: record.GetErrorKey(card), Value: value, Epoch: 1, Build: 1, Sequence: 1}}
	history := NewHistory(steps, 2, 2, nil)
	stepErr := history.BeginOperation(card)
	require.NoError(t, history.CheckFailure(errors.New("another outage")))
	err := history.CheckFailure(fmt.Errorf("charge: %w", stepErr))
	require.True(t, base.IsMismatch(err))
	require.ErrorContains(t, err, `Run.DeclareRemovedStep("card"); or cancel the call: charge: outage`)

	history = NewHistory(steps, 3, 3, nil)
	history.DeclareRemoved("card")
	require.NoError(t, history.BeginOperation(renamed))
	require.NoError(t, history.CheckNewEffect(renamed, nil))
	require.NoError(t, history.CheckFinished(func(*SavedStep) bool { return true }))
}

func TestPendingSignalOfEarlierReleaseSuspendsRedrive(t *testing.T) {
	history, saved := NewHistory(nil, 2, 2, nil), &SavedStep{Step: record.Step{StepKey: record.StepKey{Name: "approve"}, IsDeferred: true}}
	require.ErrorContains(t, history.CheckSentSignals(saved), `Run.DeclareRemovedStep("approve")`)
	history.DeclareRemoved("approve")
	require.NoError(t, history.CheckSentSignals(saved))
}
