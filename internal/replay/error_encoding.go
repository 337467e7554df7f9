package replay

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxCauses bounds the errors of one tree that are saved. Each text is cut at base.MaxTextBytes, and longer
// fields are left out unless they belong to a coded error.
const maxCauses = 16

// standardTargets are the sentinels that errors of the standard library match through an Is method.
var standardTargets = []error{
	context.Canceled, context.DeadlineExceeded, os.ErrDeadlineExceeded, fs.ErrExist, fs.ErrNotExist, fs.ErrPermission, errors.ErrUnsupported,
}

// encodedError is the saved form of an error. It answers errors.Is for sentinels and codes, and errors.As for types whose
// exported fields determine their text.
type encodedError struct {
	// Causes has the error itself, and then those that it wraps in depth-first order, and the other standardTargets that it matches.
	Causes      []encodedCause `json:"causes"`
	IsPermanent bool           `json:"is_permanent,omitzero"`
}

type encodedCause struct {
	Type    string          `json:"type"`
	Message string          `json:"message"`
	Code    base.Code       `json:"code,omitzero"`
	Fields  json.RawMessage `json:"fields,omitzero"`
	// StoredCode tells the application's outcome code from the kernel's. Earlier releases saved only Code, which matched both.
	StoredCode base.Code `json:"stored_code,omitzero"`
	// Wrapped has the fields of type error by name. Only the cause of a probe has it.
	Wrapped map[string]*wrappedError `json:"wrapped,omitzero"`
}

func encodeError(err error) encodedError {
	encoded := encodedError{IsPermanent: base.IsPermanent(err)}
	encoded.addCause(err)
	for _, target := range standardTargets {
		if errors.Is(err, target) && !encoded.Is(target) {
			encoded.Causes = append(encoded.Causes, describeCause(target))
		}
	}
	return encoded
}

func describeCause(err error) (cause encodedCause) {
	cause.Type = reflect.TypeOf(err).String()
	defer func() { _ = recover() }() // A target of errors.Is can be a zero value whose Error method dereferences nil.
	message := err.Error()
	// The conversion to runes replaces invalid bytes as JSON does.
	cause.Message = string([]rune(message[:min(len(message), base.MaxTextBytes)]))
	return cause
}

func encodeCause(err error, maxFieldBytes int) encodedCause {
	cause := describeCause(err)
	if coded, ok := err.(*base.Error); ok { //nolint:errorlint // The caller visits each error of the tree.
		if cause.Code = coded.Code; base.IsOutcomeCode(coded.Code) {
			cause.StoredCode = base.GetCode(coded)
		}
	}
	if fields, encodeErr := json.Marshal(err); encodeErr == nil && (len(fields) <= maxFieldBytes || cause.Code != "") {
		cause.Fields = fields
	}
	return cause
}

func (e *encodedError) addCause(err error) {
	if err == nil || len(e.Causes) == maxCauses {
		return
	}
	e.Causes = append(e.Causes, encodeCause(err, base.MaxTextBytes))
	switch wrapper := err.(type) { //nolint:errorlint // As above.
	case interface{ Unwrap() error }:
		e.addCause(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, wrapped := range wrapper.Unwrap() {
			e.addCause(wrapped)
		}
	}
}

func (e *encodedError) Error() string { return e.Causes[0].Message }

// Is matches a coded error by its code, and a sentinel by its type and text.
func (e *encodedError) Is(target error) bool {
	described := describeCause(target)
	return slices.ContainsFunc(e.Causes, func(cause encodedCause) bool {
		if cause.StoredCode != "" {
			return base.RestoreError(cause.StoredCode, "").Is(target)
		}
		if cause.Code != "" {
			return (&base.Error{Code: cause.Code}).Is(target) || base.NewApplicationError(cause.Code, "").Is(target)
		}
		return cause.Type == described.Type && cause.Message == described.Message
	})
}

// findCause returns the first cause from which an error of errorType can be rebuilt, or nil.
func (e *encodedError) findCause(errorType reflect.Type) *encodedCause {
	for _, cause := range e.Causes {
		if cause.Type != errorType.String() {
			continue
		}
		if _, ok := cause.rebuildError(errorType); ok {
			return &cause
		}
	}
	return nil
}

// encodeCompletely returns nil unless a replay can rebuild the error original with all that a handler can branch on.
func encodeCompletely(original reflect.Value, maxFieldBytes int) *encodedCause {
	if err, isError := reflect.TypeAssert[error](original); isError {
		cause := encodeCause(err, maxFieldBytes)
		cause.separateWrappedErrors(original, maxFieldBytes)
		if rebuilt, ok := cause.rebuildError(original.Type()); ok && !hasLostField(original, rebuilt) {
			return &cause
		}
	}
	return nil
}

// hasLostField reports whether a field is set in original and zero in rebuilt. A wrapped error does not count, since it is a cause.
func hasLostField(original, rebuilt reflect.Value) bool {
	switch kind := original.Kind(); {
	case original.IsZero() || original.Type() == reflect.TypeFor[error]():
		return false
	case kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		return original.Len() != rebuilt.Len() || hasLostElement(original, rebuilt)
	case kind == reflect.Pointer && !rebuilt.IsNil():
		return hasLostField(original.Elem(), rebuilt.Elem())
	case kind == reflect.Struct && original.Type() != reflect.TypeFor[time.Time]():
		for index := range original.NumField() {
			if hasLostField(original.Field(index), rebuilt.Field(index)) {
				return true
			}
		}
		return false
	default:
		return rebuilt.IsZero()
	}
}

// hasLostElement is hasLostField for the elements of two slices, arrays or maps of one length.
func hasLostElement(original, rebuilt reflect.Value) bool {
	for key, element := range original.Seq2() {
		var other reflect.Value
		if original.Kind() == reflect.Map {
			other = rebuilt.MapIndex(key)
		} else {
			other = rebuilt.Index(int(key.Int()))
		}
		if !other.IsValid() || hasLostField(element, other) {
			return true
		}
	}
	return false
}

// rebuildError builds an error of errorType from the exported fields, and reports whether that has the original text.
func (c encodedCause) rebuildError(errorType reflect.Type) (rebuilt reflect.Value, ok bool) {
	defer func() { _ = recover() }() // Error can dereference an unexported field, which is now nil.
	pointer := reflect.New(errorType)
	if json.Unmarshal(c.Fields, pointer.Interface()) != nil {
		return rebuilt, false
	}
	if coded, isCoded := reflect.TypeAssert[*base.Error](pointer.Elem()); isCoded && c.StoredCode != "" {
		*coded = *base.RestoreError(c.StoredCode, coded.Message)
	}
	for name, wrapped := range c.Wrapped { // This panics if a deploy has removed the field.
		reflect.Indirect(pointer.Elem()).FieldByName(name).Set(reflect.ValueOf(wrapped))
	}
	err, isError := reflect.TypeAssert[error](pointer.Elem())
	return pointer.Elem(), isError && (c.Code != "" || describeCause(err).Message == c.Message)
}
