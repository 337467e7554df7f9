package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// recordingHost keeps the latest saved step.
type recordingHost struct {
	step       record.Step
	suspension error
}

func (h *recordingHost) SaveStep(step record.Step) error {
	h.step = step
	return nil
}

func (h *recordingHost) Suspend(err error) { h.suspension = err }

// replayError returns what an attempt in a later process gets for cause.
func replayError(t *testing.T, cause error) error {
	t.Helper()
	operation := record.StepKey{Kind: record.ValueStep, Name: "step"}
	host := new(recordingHost)
	first := NewHistory(nil, 1, 1, host).FailOperation(operation, cause)
	require.ErrorIs(t, first, cause)
	history := NewHistory([]record.Step{host.step}, 2, 1, host)
	replayed := history.BeginOperation(operation)
	require.NoError(t, history.BeginOperation(operation), "the error occurred once")
	return replayed
}

func TestReplayedErrorMatchesWhatTheOriginalMatched(t *testing.T) {
	longSentinel := errors.New(strings.Repeat("é\xff", base.MaxTextBytes))
	cause := errors.Join(fmt.Errorf("dial: %w", syscall.ECONNREFUSED), context.DeadlineExceeded, longSentinel,
		base.MarkPermanent(base.Errorf(base.CodeDeadlineExceeded, "late")))
	replayed := replayError(t, cause)
	for _, target := range []error{
		syscall.ECONNREFUSED, syscall.ECONNRESET, context.DeadlineExceeded, context.Canceled, longSentinel, io.EOF,
		&base.Error{Code: base.CodeCancelled}, &base.Error{Code: base.CodePanic},
	} {
		assert.Equal(t, errors.Is(cause, target), errors.Is(replayed, target), "%.40v", target)
	}
	assert.Equal(t, base.CodeDeadlineExceeded, base.GetCode(replayed))
	assert.True(t, base.IsPermanent(replayed))
	assert.True(t, base.IsPermanent(replayError(t, io.EOF)), "each saved error is final")
	assert.EqualError(t, replayError(t, io.EOF), io.EOF.Error())
}

type hiddenFieldError struct{ tons int }

func (e hiddenFieldError) Error() string { return fmt.Sprint(e.tons, " tons") }

type hiddenCauseError struct{ cause error }

func (e *hiddenCauseError) Error() string { return e.cause.Error() }

func TestReplayedErrorIsNeverRebuiltWithWrongFields(t *testing.T) {
	number, ok := errors.AsType[syscall.Errno](replayError(t, &fs.PathError{Op: "open", Err: syscall.ENOENT}))
	assert.True(t, ok)
	assert.Equal(t, syscall.ENOENT, number)
	assert.NotErrorAs(t, replayError(t, &fs.PathError{Op: "open", Err: syscall.ENOENT}), new(*fs.PathError))
	assert.NotErrorAs(t, replayError(t, hiddenFieldError{3}), new(hiddenFieldError))
	assert.NotErrorAs(t, replayError(t, &hiddenCauseError{io.EOF}), new(*hiddenCauseError))
}
