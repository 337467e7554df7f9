package jsoncodec

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// fieldError is an error whose text has no value. Only Unwrap reveals the cause, whose text can have one.
type fieldError struct {
	// reversedPath holds member names from the innermost outward.
	reversedPath []string
	problem      string
	cause        error
}

// anyElement stands for an array index or a map key in a path.
const anyElement = "*"

// maxPathLength bounds the names in the text of an error, and the depth of the search for them.
const maxPathLength = 16

func newFieldError(format string, args ...any) *fieldError {
	return &fieldError{problem: fmt.Sprintf(format, args...)}
}

// addParent records that the error lies inside the member name. It keeps nil.
func (e *fieldError) addParent(name string) *fieldError {
	if e != nil && len(e.reversedPath) < maxPathLength {
		e.reversedPath = append(e.reversedPath, name)
	}
	return e
}

func (e *fieldError) Error() string {
	if len(e.reversedPath) == 0 {
		return e.problem
	}
	path := slices.Clone(e.reversedPath)
	slices.Reverse(path)
	return fmt.Sprintf("field %q: %s", strings.Join(path, "."), e.problem)
}

func (e *fieldError) Unwrap() error { return e.cause }

func describeEncodeError(cause error) *fieldError {
	described := &fieldError{problem: "encoding/json refuses a value, such as a cycle or an invalid json.Number", cause: cause}
	if typeErr, ok := errors.AsType[*json.UnsupportedTypeError](cause); ok {
		described.problem = fmt.Sprintf("type %v has no JSON encoding", typeErr.Type)
	} else if marshalerErr, ok := errors.AsType[*json.MarshalerError](cause); ok {
		described.problem = fmt.Sprintf("the marshaler of %v returned an error of type %T", marshalerErr.Type, marshalerErr.Err)
	}
	return described
}

func describeDecodeError(document []byte, p *plan, cause error) *fieldError {
	if !json.Valid(document) {
		return &fieldError{problem: "the payload is not valid JSON", cause: cause}
	}
	return locateDecodeError(document, p, cause, 0)
}

// locateDecodeError finds the innermost value that fails by itself. The errors of encoding/json do not
// serve: some lack the field, and others quote the value or a map key.
func locateDecodeError(document []byte, p *plan, cause error, depth int) (located *fieldError) {
	p = p.dereference()
	s, isList := scanner{document: document}, p.goType.Kind() == reflect.Slice || p.goType.Kind() == reflect.Array
	s.scanChildren(func(quotedName []byte) {
		child, name, childPlan := s.readValue(), anyElement, p.element
		if located != nil || depth == maxPathLength || isList != (quotedName == nil) {
			return
		}
		if !isList {
			if f := p.findField(unquoteName(quotedName)); f != nil && (!f.isQuoted || !isValidQuoted(child, f.plan)) {
				name, childPlan = f.name, f.plan
			}
		}
		if childPlan == nil {
			return
		}
		if err := json.Unmarshal(child, reflect.New(childPlan.goType).Interface()); err != nil {
			located = locateDecodeError(child, childPlan, err, depth+1).addParent(name)
		}
	})
	if located != nil {
		return located
	}
	return &fieldError{problem: fmt.Sprintf("the JSON %s does not fit type %v", getKindName(document), p.goType), cause: cause}
}

// isValidQuoted reports whether document fits a field with the tag option string.
func isValidQuoted(document []byte, p *plan) bool {
	var content string
	return json.Unmarshal(document, &content) == nil && json.Unmarshal([]byte(content), reflect.New(p.goType).Interface()) == nil
}

func getKindName(document []byte) string {
	switch (&scanner{document: document}).peekValue() {
	case '{':
		return "object"
	case '[':
		return "array"
	case '"':
		return "string"
	case 't', 'f':
		return "boolean"
	case 'n':
		return "null"
	default:
		return "number"
	}
}
