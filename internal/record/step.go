package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// StepKind says which function of a long handler saved a step. The texts are stored, so they never change.
type StepKind string

// The step kinds.
const (
	// ValueStep belongs to Do. Its value is the encoded result.
	ValueStep StepKind = "do"
	// SleepStep belongs to Sleep. Its value is empty, or the wake time of an interrupted sleep as a varint.
	SleepStep StepKind = "sleep"
	// ChildStep belongs to CallChild. Its value is the text of the child's id.
	ChildStep StepKind = "child"
	// SelectStep belongs to Select. Its value is an encoded Selection.
	SelectStep StepKind = "select"
	// ChangeStep holds the answer of Predates.
	ChangeStep StepKind = "change"
	// ErrorStep holds the errors that an operation returned to the handler.
	ErrorStep StepKind = "error"
)

// StepKey identifies a step within its run.
type StepKey struct {
	Kind StepKind
	Name string
}

// Step is what an attempt of a long handler saved for later attempts. The fields after Value are zero in a
// step of format versions 1 to 3.
type Step struct {
	StepKey

	Value []byte
	// Epoch and Build identify the process and the executable that saved the step.
	Epoch base.Epoch
	Build uint64
	// Duration is the length of a SleepStep.
	Duration time.Duration
	// HasSkippedChild says that the attempt had not replayed a child of an earlier process when it made this ChildStep.
	HasSkippedChild bool
	// FailedChild is set in the ErrorStep of a child step that a re-drive has yet to repeat. It is the earlier child.
	FailedChild base.CallID
	// Attempt, StartedAt and SavedAt are only shown to operators.
	Attempt            int
	StartedAt, SavedAt base.WallTime
}
