package jsoncodec

import (
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"sync"
	"time"
)

// traits are the properties of a type that select checks.
type traits uint8

const (
	// canLoseOnEncode marks a type whose values Marshal must inspect.
	canLoseOnEncode traits = 1 << iota
	// canLoseOnDecode marks a type whose documents Unmarshal must compare.
	canLoseOnDecode
	// canIgnoreMembers marks a type whose documents need that only if they have an unknown member.
	canIgnoreMembers
	hasFormerNames
	hasRemovedNames
	// isUnbounded marks a type whose values can have any number of parts.
	isUnbounded
	// needsStandardDecoder marks a type that decodeCanonical does not support.
	needsStandardDecoder
)

// plan describes how encoding/json treats one Go type. It is immutable once it is cached.
type plan struct {
	goType reflect.Type
	// element belongs to a pointer, slice, array or map, and key to a map.
	element, key *plan
	structFields

	hasMarshaler bool
	// hasPointerMarshaler marks a marshaler that encoding/json calls only on an addressable value.
	hasPointerMarshaler bool
	hasUnmarshaler      bool

	// inlineBytes is the memory of a value without what it refers to, and nameBytes a lower bound of its encoding.
	inlineBytes, nameBytes int64
	// maxValueBytes is set in a root, and bounds what one value of a document adds to its Footprint.
	maxValueBytes int64
	// repeatedNameMarks is set in a root.
	repeatedNameMarks omittedList

	// traits and err include those of every type that is reachable from this one.
	traits traits
	err    error
}

var (
	timeType   = reflect.TypeFor[time.Time]()
	numberType = reflect.TypeFor[json.Number]()

	// planCache maps a reflect.Type to its *plan.
	planCache sync.Map
)

func getPlan(goType reflect.Type) *plan {
	if cached, ok := planCache.Load(goType); ok {
		return cached.(*plan)
	}
	builder := planBuilder{}
	root := builder.buildPlan(goType)
	for hasChanged := true; hasChanged; { // Recursive types need several rounds.
		hasChanged = builder.propagateTraits()
	}
	builder.computeSizes(root)
	root.repeatedNameMarks = root.listRepeatedNameMarks()
	planCache.Store(goType, root)
	return root
}

// planBuilder holds the plans that are reachable from one root.
type planBuilder map[reflect.Type]*plan

func (b planBuilder) buildPlan(goType reflect.Type) *plan {
	if existing := b[goType]; existing != nil {
		return existing
	}
	pointerType := reflect.PointerTo(goType)
	p := &plan{goType: goType}
	b[goType] = p
	if kind := goType.Kind(); kind != reflect.Pointer && kind != reflect.Interface {
		p.hasMarshaler = isMarshaler(goType)
		p.hasPointerMarshaler = !p.hasMarshaler && isMarshaler(pointerType)
		p.hasUnmarshaler = isUnmarshaler(pointerType)
	}
	switch goType.Kind() {
	case reflect.Pointer, reflect.Slice:
		p.element = b.buildPlan(goType.Elem())
	case reflect.Array:
		p.element, p.traits = b.buildPlan(goType.Elem()), canLoseOnDecode
	case reflect.Map:
		p.key, p.element = b.buildPlan(goType.Key()), b.buildPlan(goType.Elem())
		if p.mayMergeKeys() {
			p.traits |= canLoseOnDecode
		}
		if p.maySkipKeyMarshaler() || p.hasMarshaledKeys() {
			p.traits |= canLoseOnEncode
		}
	case reflect.Float32, reflect.Float64:
		p.traits = canLoseOnDecode
	case reflect.Interface:
		p.traits = canLoseOnEncode | canLoseOnDecode
	case reflect.Struct:
		b.resolveFields(p)
	default: // Other scalars decode exactly or fail.
	}
	if kind := goType.Kind(); kind == reflect.Interface || p.element != nil && p.element.goType.Kind() != reflect.Uint8 || kind == reflect.Map {
		p.traits |= isUnbounded
	}
	if isString := goType == timeType || !pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()); p.hasUnmarshaler && isString {
		p.traits &^= canLoseOnDecode // It accepts only a JSON string, in which the comparison finds nothing.
	} else if p.hasUnmarshaler {
		p.traits |= canLoseOnDecode
	}
	if goType == timeType || goType.Kind() == reflect.String || p.isByteSlice() || p.hasPointerMarshaler || p.hasMarshaler && !p.hasUnmarshaler {
		p.traits |= canLoseOnEncode
	}
	if goType.Kind() == reflect.Pointer && p.element.mayEncodeAsNull() {
		p.traits |= canLoseOnEncode
	}
	if !isPlainType(p) {
		p.traits |= needsStandardDecoder
	}
	return p
}

// propagateTraits gives each plan the traits and the error of its children.
func (b planBuilder) propagateTraits() (hasChanged bool) {
	for _, parent := range b {
		children := []*plan{parent.element}
		if parent.wrapped != nil {
			children = append(children, parent.wrapped.plan)
		}
		for _, f := range parent.fields {
			children = append(children, f.plan)
		}
		for _, child := range children {
			if child != nil && (child.traits&^parent.traits != 0 || child.err != nil && parent.err == nil) {
				parent.traits, parent.err, hasChanged = parent.traits|child.traits, errors.Join(parent.err, child.err), true
			}
		}
	}
	return hasChanged
}

func isMarshaler(goType reflect.Type) bool {
	return goType.Implements(reflect.TypeFor[json.Marshaler]()) || goType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func isUnmarshaler(goType reflect.Type) bool {
	return goType.Implements(reflect.TypeFor[json.Unmarshaler]()) || goType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// dereference returns the plan behind any pointers.
func (p *plan) dereference() *plan {
	for p.goType.Kind() == reflect.Pointer && p.element != p {
		p = p.element
	}
	return p
}
