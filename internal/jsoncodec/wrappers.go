package jsoncodec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
)

// findWrappedField returns the field whose document is that of the whole struct of p, as in an Optional[T], or nil. The rules for
// changes of a type then apply to that field's type.
func (b planBuilder) findWrappedField(p *plan) *field {
	candidates := slices.DeleteFunc(slices.Collect(p.goType.Fields()), func(f reflect.StructField) bool { return f.Type.Kind() == reflect.Bool })
	if !p.hasUnmarshaler || len(candidates) != 1 || candidates[0].Anonymous || candidates[0].Tag.Get("json") != "" ||
		!hasDocumentOf(p.goType, candidates[0].Type) {
		return nil
	}
	return &field{index: candidates[0].Index, plan: b.buildPlan(candidates[0].Type)}
}

// hasDocumentOf reports whether wrapperType decodes and reproduces the document of a sample of contentType.
func hasDocumentOf(wrapperType, contentType reflect.Type) (isEqual bool) {
	defer func() { _ = recover() }() // A type's methods need not expect this document.
	if contentType.Kind() == reflect.Pointer {
		contentType = contentType.Elem()
	}
	content := reflect.New(contentType)
	switch kind := contentType.Kind(); {
	case kind == reflect.String:
		content.Elem().SetString("a b")
	case kind == reflect.Slice && contentType.Elem().Kind() == reflect.Uint8:
		content = reflect.MakeSlice(contentType, 1, 1)
	case kind == reflect.Slice:
		content = reflect.MakeSlice(contentType, 0, 0)
	case kind == reflect.Map:
		content = reflect.MakeMap(contentType)
	case kind != reflect.Struct && kind != reflect.Array:
		return false
	}
	wrapper := reflect.New(wrapperType).Interface()
	document, err := json.Marshal(content.Interface())
	if err != nil || json.Unmarshal(document, wrapper) != nil {
		return false
	}
	reencoded, err := json.Marshal(wrapper)
	return err == nil && bytes.Equal(document, reencoded)
}

// unwrapPlan returns the plan behind any pointers and a wrapper.
func (p *plan) unwrapPlan() *plan {
	if p = p.dereference(); p.wrapped != nil {
		return p.wrapped.plan.dereference()
	}
	return p
}

// inspectWrapped inspects the content of a wrapper like any other value, unless the wrapper has given it another document.
func (i *valueInspector) inspectWrapped(value reflect.Value, p *plan, at position) *fieldError {
	if !value.CanInterface() {
		return i.inspectValue(value.FieldByIndex(p.wrapped.index), p.wrapped.plan, at)
	}
	wrapper := newPointerTo(value)
	content := getFieldPointer(wrapper.Elem(), p.wrapped.index[0])
	document, _ := json.Marshal(wrapper.Interface()) // Marshal reports an error.
	at.isCustom = !hasDocument(content, document)
	return i.inspectValue(content.Elem(), p.wrapped.plan, at)
}
