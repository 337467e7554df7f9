package jsoncodec

import (
	"encoding/json"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxRecursionDepth bounds the levels of a value together with the pointers and interfaces between them.
const maxRecursionDepth = 4 * base.MaxNestingDepth

// boundsChecker refuses a value that encoding/json would exhaust the stack or the memory on: one that is nested too deeply,
// and one that shares its parts so often that its encoding exceeds every limit. What a custom marshaler reads is its own concern.
type boundsChecker struct {
	// encodedBytes is a lower bound of the encoding of what has been visited.
	encodedBytes int64
}

func (c *boundsChecker) checkValue(value reflect.Value, p *plan, depth, recursionDepth int) error {
	switch c.encodedBytes++; {
	case c.encodedBytes > base.PayloadBytesCeiling:
		return base.NewEncodedSizeError()
	case depth > base.MaxNestingDepth || recursionDepth > maxRecursionDepth:
		return newDepthError()
	case value.Type() == reflect.TypeFor[json.RawMessage]():
		c.encodedBytes += int64(value.Len())
		return nil
	case p.hasMarshaler || p.hasPointerMarshaler && value.CanAddr():
		return nil
	}
	switch value.Kind() {
	case reflect.String:
		c.encodedBytes += int64(value.Len())
	case reflect.Pointer, reflect.Interface:
		if value.IsNil() {
			return nil
		}
		element := p.element
		if element == nil {
			element = getPlan(value.Elem().Type())
		}
		c.encodedBytes-- // It has no text of its own.
		return c.checkValue(value.Elem(), element, depth, recursionDepth+1)
	case reflect.Struct:
		for index := range p.fields {
			f := &p.fields[index]
			content, err := value.FieldByIndexErr(f.index)
			if err != nil || f.isOptional && isOmittable(content) {
				continue
			}
			c.encodedBytes += int64(len(f.name))
			if err := c.checkValue(content, f.plan, depth+1, recursionDepth+1); err != nil {
				return err
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		return c.checkElements(value, p, depth+1, recursionDepth+1)
	default: // Other scalars are short.
	}
	return nil
}

func isOmittable(value reflect.Value) bool {
	kind := value.Kind()
	return value.IsZero() || (kind == reflect.Slice || kind == reflect.Map) && value.Len() == 0
}

func (c *boundsChecker) checkElements(value reflect.Value, p *plan, depth, recursionDepth int) (err error) {
	switch kind := p.element.goType.Kind(); {
	case p.key != nil:
		for entries := value.MapRange(); err == nil && entries.Next(); {
			if p.key.goType.Kind() == reflect.String {
				c.encodedBytes += int64(entries.Key().Len())
			}
			err = c.checkValue(entries.Value(), p.element, depth, recursionDepth)
		}
	case kind >= reflect.Bool && kind <= reflect.Float64:
		c.encodedBytes += int64(value.Len())
	default:
		for index := 0; err == nil && index < value.Len(); index++ {
			err = c.checkValue(value.Index(index), p.element, depth, recursionDepth)
		}
	}
	return err
}

func newDepthError() *fieldError {
	return newFieldError("the value has a cycle or more than %d levels", base.MaxNestingDepth)
}
