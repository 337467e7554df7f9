package protocodec

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// boundsChecker refuses a message on which proto.Size would exhaust the stack, or visit shared parts without end.
type boundsChecker struct{ messageCount int }

func (c *boundsChecker) checkMessage(message protoreflect.Message, depth int) (err error) {
	switch c.messageCount++; {
	case depth > base.MaxNestingDepth:
		return errTooDeep
	case c.messageCount > base.PayloadBytesCeiling/2: // Each has a tag and a length.
		return base.NewEncodedSizeError()
	}
	fields := message.Descriptor().Fields()
	for index := 0; err == nil && index < fields.Len(); index++ {
		if field := fields.Get(index); field.Message() != nil && message.Has(field) {
			err = c.checkField(field, message.Get(field), depth+1)
		}
	}
	return err
}

func (c *boundsChecker) checkField(field protoreflect.FieldDescriptor, value protoreflect.Value, depth int) (err error) {
	switch {
	case field.IsList():
		for index, list := 0, value.List(); err == nil && index < list.Len(); index++ {
			err = c.checkMessage(list.Get(index).Message(), depth)
		}
	case !field.IsMap():
		err = c.checkMessage(value.Message(), depth)
	case field.MapValue().Message() != nil:
		value.Map().Range(func(_ protoreflect.MapKey, entry protoreflect.Value) bool {
			err = c.checkMessage(entry.Message(), depth+1)
			return err == nil
		})
	}
	return err
}
