package replay

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxCauses bounds the errors of one tree that are saved. Each text is cut at base.MaxTextBytes, and longer
// fields are left out unless they belong to a coded error.
const maxCauses = 16

// encodedError is what a later attempt needs of an error to take the same branch. As an error, it supports
// errors.Is for sentinels and codes, and errors.As for types whose exported fields determine their text.
type encodedError struct {
	// Causes has the error itself, and then those that it wraps in depth-first order.
	Causes      []encodedCause `json:"causes"`
	IsPermanent bool           `json:"is_permanent,omitzero"`
}

type encodedCause struct {
	Type    string          `json:"type"`
	Message string          `json:"message"`
	Code    base.Code       `json:"code,omitzero"`
	Fields  json.RawMessage `json:"fields,omitzero"`
}

func encodeError(err error) encodedError {
	encoded := encodedError{IsPermanent: base.IsPermanent(err)}
	encoded.addCause(err)
	return encoded
}

func describeCause(err error) encodedCause {
	message := err.Error()
	// The conversion to runes replaces invalid bytes as JSON does.
	return encodedCause{Type: reflect.TypeOf(err).String(), Message: string([]rune(message[:min(len(message), base.MaxTextBytes)]))}
}

func (e *encodedError) addCause(err error) {
	if err == nil || len(e.Causes) == maxCauses {
		return
	}
	cause := describeCause(err)
	if coded, ok := err.(*base.Error); ok { //nolint:errorlint // The recursion visits each error of the tree.
		cause.Code = coded.Code
	}
	if fields, encodeErr := json.Marshal(err); encodeErr == nil && (len(fields) <= base.MaxTextBytes || cause.Code != "") {
		cause.Fields = fields
	}
	e.Causes = append(e.Causes, cause)
	switch wrapper := err.(type) { //nolint:errorlint // As above.
	case interface{ Unwrap() error }:
		e.addCause(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, wrapped := range wrapper.Unwrap() {
			e.addCause(wrapped)
		}
	}
}

func (e *encodedError) restoreError() error {
	if e.IsPermanent {
		return base.MarkPermanent(e)
	}
	return e
}

func (e *encodedError) Error() string { return e.Causes[0].Message }

// Is matches a coded error by its code, and a sentinel by its type and text.
func (e *encodedError) Is(target error) bool {
	if _, hasIdentity := target.(*operationError); hasIdentity {
		return false
	}
	described := describeCause(target)
	return slices.ContainsFunc(e.Causes, func(cause encodedCause) bool {
		if cause.Code != "" {
			return (&base.Error{Code: cause.Code}).Is(target)
		}
		return cause.Type == described.Type && cause.Message == described.Message
	})
}

// As rebuilds an error of the type of *target from its exported fields, if that gives the original text.
func (e *encodedError) As(target any) bool {
	variable := reflect.ValueOf(target).Elem()
	for _, cause := range e.Causes {
		if cause.Type != variable.Type().String() {
			continue
		}
		if rebuilt, ok := cause.rebuildError(variable.Type()); ok {
			variable.Set(rebuilt)
			return true
		}
	}
	return false
}

func (c encodedCause) rebuildError(errorType reflect.Type) (rebuilt reflect.Value, ok bool) {
	defer func() { _ = recover() }() // Error can dereference an unexported field, which is now nil.
	pointer := reflect.New(errorType)
	if json.Unmarshal(c.Fields, pointer.Interface()) != nil {
		return rebuilt, false
	}
	err, isError := reflect.TypeAssert[error](pointer.Elem())
	return pointer.Elem(), isError && (c.Code != "" || describeCause(err).Message == c.Message)
}
