package replay

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// A type such as *url.Error has a field of type error, whose value no replay can rebuild. The first attempt gets the original, and a replay
// gets a wrappedError in that field. A handler can tell the two apart, as with ==, so the replay has to reach each effect that followed.

// wrappedError is the saved form of an exported field of type error, and its substitute in a replay.
type wrappedError struct {
	encodedError

	IsTimeout bool `json:"is_timeout,omitzero"`
}

// Timeout serves the methods of that name in packages net/url and io/fs.
func (e *wrappedError) Timeout() bool { return e.IsTimeout }

// As implements errors.As.
func (e *wrappedError) As(target any) bool {
	variable := reflect.ValueOf(target).Elem()
	cause := e.findCause(variable.Type())
	if cause != nil {
		rebuilt, _ := cause.rebuildError(variable.Type())
		variable.Set(rebuilt)
	}
	return cause != nil
}

// separateWrappedErrors moves the exported fields of type error of original from c.Fields to c.Wrapped.
func (c *encodedCause) separateWrappedErrors(original reflect.Value, maxFieldBytes int) {
	if original = reflect.Indirect(original); original.Kind() != reflect.Struct {
		return
	}
	remainder := reflect.New(original.Type())
	remainder.Elem().Set(original)
	for field, value := range remainder.Elem().Fields() {
		if !field.IsExported() || field.Type != reflect.TypeFor[error]() || value.IsNil() {
			continue
		}
		err, _ := reflect.TypeAssert[error](value)
		timeout, hasTimeout := err.(interface{ Timeout() bool })
		setEntry(&c.Wrapped, field.Name, &wrappedError{encodeError(err), hasTimeout && timeout.Timeout()})
		value.SetZero()
	}
	if fields, err := json.Marshal(remainder.Interface()); c.Wrapped != nil && err == nil && len(fields) <= maxFieldBytes {
		c.Fields = fields
	}
}

// requireStepsAfter sets MustReplay in each saved Do and child that followed an error of operation, unless it is on the path of a retried error.
func (h *History) requireStepsAfter(operation record.StepKey) {
	errorStep := h.steps[record.GetErrorKey(operation)]
	var retried []*SavedStep
	for _, saved := range h.steps {
		if saved.isRetriedError() {
			retried = append(retried, saved)
		}
	}
	for _, saved := range h.steps {
		if !hasEffect(saved.Kind) || saved.MustReplay || saved.IsOnErrorPath || saved.Sequence < errorStep.FirstSequence ||
			slices.ContainsFunc(retried, func(other *SavedStep) bool { return other.Encloses(saved.Sequence) }) {
			continue
		}
		if saved.MustReplay, saved.inexactStepName = true, operation.Name; !saved.hasOtherBuild {
			h.unvisited = append(h.unvisited, saved)
		}
	}
	slices.SortFunc(h.unvisited, compareSteps)
}
