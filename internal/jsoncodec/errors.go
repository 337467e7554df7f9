package jsoncodec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
func locateDecodeError(document []byte, p *plan, cause error, depth int) *fieldError {
	p = p.dereference()
	if depth < maxPathLength {
		for _, child := range splitDocument(document, p) {
			if err := json.Unmarshal(child.document, reflect.New(child.plan.goType).Interface()); err != nil {
				return locateDecodeError(child.document, child.plan, err, depth+1).addParent(child.name)
			}
		}
	}
	return &fieldError{problem: fmt.Sprintf("the JSON %s does not fit type %v", getKindName(document), p.goType), cause: cause}
}

// childDocument is a member or an element of a document.
type childDocument struct {
	name     string
	document []byte
	plan     *plan
}

// splitDocument returns the parts of document for which p has a plan. It is empty if the kinds differ.
func splitDocument(document []byte, p *plan) (children []childDocument) {
	var members map[string]json.RawMessage
	var elements []json.RawMessage
	if p.goType.Kind() == reflect.Slice || p.goType.Kind() == reflect.Array {
		_ = json.Unmarshal(document, &elements)
	} else {
		_ = json.Unmarshal(document, &members)
	}
	for _, element := range elements {
		children = append(children, childDocument{anyElement, element, p.element})
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if f := p.findField(name); f != nil && (!f.isQuoted || !isValidQuoted(members[name], f.plan)) {
			children = append(children, childDocument{f.name, members[name], f.plan})
		} else if p.key != nil {
			children = append(children, childDocument{anyElement, members[name], p.element})
		}
	}
	return children
}

// isValidQuoted reports whether document fits a field with the tag option string.
func isValidQuoted(document []byte, p *plan) bool {
	var content string
	return json.Unmarshal(document, &content) == nil && json.Unmarshal([]byte(content), reflect.New(p.goType).Interface()) == nil
}

func getKindName(document []byte) string {
	switch strings.TrimLeft(string(document), trailerDigits)[0] {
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
