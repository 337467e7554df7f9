package jsoncodec

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/envelope"
)

const (
	// maxExactInteger bounds the range in which a float64 holds every integer.
	maxExactInteger = 1 << 53
	// maxHiddenDepth bounds the search for strings in the fields of a type that has its own marshaler.
	maxHiddenDepth = 8
)

// Marshal encodes value, which the receiver decodes as declaredType.
func Marshal(value any, declaredType reflect.Type) (encoded envelope.Envelope, _ error) {
	if value == nil {
		return envelope.Envelope{Body: []byte("null")}, nil
	}
	if declaredType.Kind() == reflect.Interface && declaredType.NumMethod() > 0 {
		return encoded, newInterfaceError(declaredType)
	}
	p := getPlan(reflect.TypeOf(value))
	if p.err != nil {
		return encoded, p.err
	}
	if p.traits&isUnbounded != 0 {
		if err := new(boundsChecker).checkValue(reflect.ValueOf(value), p, 0, 0); err != nil {
			return encoded, err
		}
	}
	document, encodeErr := marshalDocument(value)
	inspector := valueInspector{omitted: slices.Clone(p.repeatedNameMarks)}
	inspector.hasReplacement = hasReplacement(document)
	inspector.visitsAll = encodeErr != nil || inspector.hasReplacement ||
		len(document) > base.MaxNestingDepth && bytes.Count(document, []byte("{"))+bytes.Count(document, []byte("[")) > base.MaxNestingDepth
	if err := inspector.inspectValue(reflect.ValueOf(value), p, position{isUntyped: declaredType.Kind() == reflect.Interface}); err != nil {
		err.cause = encodeErr
		return encoded, err
	}
	if encodeErr != nil {
		return encoded, describeEncodeError(encodeErr)
	}
	if err := checkFootprint(document, getPlan(declaredType)); err != nil { // The receiver would refuse it.
		return encoded, err
	}
	return envelope.Envelope{Body: document, OmittedFields: inspector.omitted.sortDistinct()}, nil
}

// newEncoder returns an encoder that does not expand each "<", ">" and "&" to six bytes.
func newEncoder(writer io.Writer) *json.Encoder {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder
}

func marshalDocument(value any) ([]byte, error) {
	var document bytes.Buffer
	err := newEncoder(&document).Encode(value)
	return bytes.TrimSuffix(document.Bytes(), []byte("\n")), err
}

// MarshalOutput encodes value for a reader outside the kernel, which does not decode it by its Go type.
func MarshalOutput(value any) ([]byte, error) {
	document, err := json.Marshal(value)
	if err != nil || value == nil {
		return document, err
	}
	inspector := valueInspector{hasReplacement: hasReplacement(document)}
	if err := inspector.inspectValue(reflect.ValueOf(value), getPlan(reflect.TypeOf(value)), position{isOutput: true}); err != nil {
		return nil, err
	}
	return document, nil
}

func hasReplacement(document []byte) bool {
	return bytes.Contains(document, []byte(`\ufffd`)) || bytes.Contains(document, []byte(string(utf8.RuneError)))
}

// valueInspector searches a value for what its document does not preserve, and for its omitted fields.
type valueInspector struct {
	// visitsAll includes the types that lack canLoseOnEncode.
	visitsAll bool
	// hasReplacement says that the document contains U+FFFD, which encoding/json writes for invalid UTF-8.
	hasReplacement bool
	omitted        omittedList
}

// position describes where a value lies in its document.
type position struct {
	path pathHash
	// depth counts the enclosing objects and arrays, and pointerCount the pointers followed since the last.
	depth, pointerCount int
	// isUntyped says that the value is held by an interface, so that its numbers are decoded as float64.
	isUntyped bool
	// isCustom says that an enclosing type has its own marshaler, which decides what becomes of the value.
	isCustom bool
	// hasUnmarshaler says that the value's type or an enclosing one decodes itself.
	hasUnmarshaler bool
	// isOutput says that MarshalOutput encodes the document.
	isOutput bool
}

func (i *valueInspector) inspectValue(value reflect.Value, p *plan, at position) *fieldError {
	switch {
	case !i.visitsAll && !at.isUntyped && p.traits&canLoseOnEncode == 0:
		return nil
	case at.isCustom && at.depth+at.pointerCount > maxHiddenDepth:
		return nil
	case at.depth > base.MaxNestingDepth || at.pointerCount > base.MaxNestingDepth:
		return newDepthError()
	}
	at.hasUnmarshaler = at.hasUnmarshaler || p.hasUnmarshaler
	if !at.isCustom && value.CanInterface() {
		if err := i.inspectMarshaler(value, p, &at); err != nil {
			return err
		}
		if err := checkEmbeddedMethods(value, p, at); err != nil {
			return err
		}
	}
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if value.IsNil() {
			return nil
		}
		at.pointerCount++
		if p.element != nil {
			if at.isDecodedByType() && pointsToNull(value, p.element) {
				return newFieldError("the pointer's target is encoded as null, which is decoded as a nil pointer; use a struct around the target")
			}
			return i.inspectValue(value.Elem(), p.element, at)
		}
		if value.NumMethod() > 0 && at.isDecodedByType() {
			return newInterfaceError(p.goType)
		}
		at.isUntyped = !at.isOutput
		return i.inspectValue(value.Elem(), getPlan(value.Elem().Type()), at)
	case reflect.Struct:
		return i.inspectStruct(value, p, at.descend())
	case reflect.Slice, reflect.Array, reflect.Map:
		return i.inspectElements(value, p, at.descend()).addParent(anyElement)
	default:
		if at.isCustom {
			return nil
		}
		if value.Kind() == reflect.String && mayBeBase64(value.String()) {
			i.omitted.addPath(at.path.extend(stringMark))
		}
		return inspectScalar(value, at)
	}
}

// isDecodedByType reports whether encoding/json's own rules for the value's Go type decode it.
func (at position) isDecodedByType() bool {
	return !at.isUntyped && !at.isCustom && !at.hasUnmarshaler && !at.isOutput
}

func newInterfaceError(goType reflect.Type) *fieldError {
	return newFieldError("interface type %v cannot be decoded; use a concrete type", goType)
}

func (at position) descend() position {
	at.depth, at.pointerCount = at.depth+1, 0
	return at
}

const invalidTextProblem = "the string is not valid UTF-8; use []byte for binary data"

func inspectScalar(value reflect.Value, at position) *fieldError {
	switch {
	case value.Kind() == reflect.String && !utf8.ValidString(value.String()):
		return newFieldError(invalidTextProblem)
	case value.CanFloat() && (math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0)):
		return newFieldError("JSON has no NaN or infinity")
	case !at.isUntyped:
		return nil
	case value.CanInt() && (value.Int() > maxExactInteger || value.Int() < -maxExactInteger), value.CanUint() && value.Uint() > maxExactInteger:
		return newFieldError("an interface value is decoded as float64, which cannot hold an integer beyond 2^53; use a typed field or a string")
	case value.Type() == numberType:
		return checkUntypedNumbers(value)
	}
	return nil
}

// checkUntypedNumbers refuses a value whose numbers change when it is decoded into an interface.
func checkUntypedNumbers(value reflect.Value) *fieldError {
	if value.CanAddr() {
		value = value.Addr()
	}
	if document, err := json.Marshal(value.Interface()); err == nil && Unmarshal(envelope.Envelope{Body: document}, new(any)) != nil {
		return newFieldError("an interface value is decoded as float64, which cannot hold this number; use a typed field or a string")
	}
	return nil
}

func (i *valueInspector) inspectElements(value reflect.Value, p *plan, at position) *fieldError {
	if p.isByteSlice() && value.Len() > 0 && !at.isCustom {
		i.omitted.addPath(at.path.extend(bytesMark))
	}
	if p.key == nil {
		if p.element.goType.Kind() == reflect.Uint8 && !p.element.hasMarshaler {
			return nil
		}
		for index := range value.Len() {
			if err := i.inspectValue(value.Index(index), p.element, at); err != nil {
				return err
			}
		}
		return nil
	}
	if !at.isCustom && !at.isOutput && p.hasMarshaledKeys() {
		if err := checkDistinctKeyTexts(value); err != nil {
			return err
		}
	}
	keyPosition := at
	keyPosition.isUntyped = false // A key is written as a string.
	for entries := value.MapRange(); entries.Next(); {
		if i.hasReplacement {
			if err := i.inspectValue(entries.Key(), p.key, keyPosition); err != nil {
				return err
			}
		}
		if at.isDecodedByType() && p.maySkipKeyMarshaler() {
			if err := checkStringKey(entries.Key()); err != nil {
				return err
			}
		}
		if err := i.inspectValue(entries.Value(), p.element, at); err != nil {
			return err
		}
	}
	return nil
}

func (i *valueInspector) inspectStruct(value reflect.Value, p *plan, at position) *fieldError {
	if at.isCustom && p.wrapped != nil {
		return i.inspectWrapped(value, p, at)
	}
	if !at.isCustom {
		if p.isOpaque && !value.IsZero() {
			return newFieldError("type %v has no exported field and no marshaler, so its content would be lost", p.goType)
		}
		for _, dropped := range p.dropped {
			if hasContent(value, dropped.index) {
				return newFieldError("encoding/json skips the field, because %s", dropped.reason).addParent(dropped.name)
			}
		}
	}
	if at.isDecodedByType() {
		if err := checkEmbeddedPointers(value, p); err != nil {
			return err
		}
	}
	for index := range p.fields {
		f, fieldPosition := &p.fields[index], at
		fieldPosition.path = at.path.extend(f.nameHash)
		content, err := value.FieldByIndexErr(f.index)
		if f.isOptional && (err != nil || mayBeOmitted(content)) {
			i.omitted.addPath(fieldPosition.path)
		}
		if err != nil || f.isOmittedIfZero && content.IsZero() { // The document has nothing of the field.
			continue
		}
		if err := i.inspectValue(content, f.plan, fieldPosition); err != nil {
			return err.addParent(f.name)
		}
	}
	return nil
}

// mayBeOmitted is true for every value that omitempty or omitzero omits. Listing another one does no harm.
func mayBeOmitted(value reflect.Value) bool {
	return isOmittable(value) || hasIsZeroMethod(value.Type())
}

func hasIsZeroMethod(goType reflect.Type) bool {
	zeroerType := reflect.TypeFor[interface{ IsZero() bool }]()
	return goType.Implements(zeroerType) || reflect.PointerTo(goType).Implements(zeroerType)
}
