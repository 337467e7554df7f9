package jsoncodec

import (
	"encoding/json"
	"reflect"
)

// mayMergeKeys reports whether two member names can be decoded as one key of the map type p, as "7" and "07" are for an int.
func (p *plan) mayMergeKeys() bool {
	return p.key.goType.Kind() != reflect.String || p.key.hasUnmarshaler
}

// checkDistinctKeys refuses an object that has more members than the map type p would have entries.
func checkDistinctKeys(object map[string]any, p *plan) *fieldError {
	if !p.mayMergeKeys() {
		return nil
	}
	names := make(map[string]struct{}, len(object))
	for name := range object {
		names[name] = struct{}{}
	}
	keys := reflect.New(newKeySetType(p.key.goType))
	if transcodeValue(reflect.ValueOf(names), keys) && keys.Elem().Len() < len(names) {
		return newFieldError("two names in the JSON object are the same key of type %v", p.key.goType)
	}
	return nil
}

// hasMarshaledKeys reports whether a marshaler writes the keys of the map type p, which can give two of them one text.
func (p *plan) hasMarshaledKeys() bool {
	return p.key.goType.Kind() != reflect.String && isMarshaler(p.key.goType)
}

// checkDistinctKeyTexts refuses a map whose object has fewer distinct member names than the map has entries.
func checkDistinctKeyTexts(value reflect.Value) *fieldError {
	if value.Len() < 2 || !value.CanInterface() {
		return nil
	}
	keys := reflect.MakeMapWithSize(newKeySetType(value.Type().Key()), value.Len())
	for key := range value.Seq() {
		keys.SetMapIndex(key, reflect.ValueOf(struct{}{}))
	}
	var names map[string]struct{}
	if transcodeValue(keys, reflect.ValueOf(&names)) && len(names) < value.Len() {
		return newFieldError("two map keys of type %v have the same text, so one entry would be lost; use string keys", value.Type().Key())
	}
	return nil
}

// maySkipKeyMarshaler reports whether the keys of the map type p are strings whose unmarshaler may get a text that their marshaler did not write.
func (p *plan) maySkipKeyMarshaler() bool {
	return p.key.goType.Kind() == reflect.String && p.key.hasUnmarshaler && (p.key.hasMarshaler || p.key.hasPointerMarshaler)
}

// checkStringKey refuses a key that arrives neither unchanged, nor as it would outside a map.
func checkStringKey(key reflect.Value) *fieldError {
	if !key.CanInterface() {
		return nil
	}
	original, decoded := reflect.MakeMap(newKeySetType(key.Type())), reflect.New(newKeySetType(key.Type()))
	original.SetMapIndex(key, reflect.ValueOf(struct{}{}))
	hasKey := func(expected reflect.Value) bool { return decoded.Elem().MapIndex(expected).IsValid() }
	if asValue := reflect.New(key.Type()); transcodeValue(original, decoded) &&
		(hasKey(key) || transcodeValue(newPointerTo(key), asValue) && hasKey(asValue.Elem())) {
		return nil
	}
	return newFieldError("encoding/json skips the marshaler of %v for a map key, and its unmarshaler changes or refuses the result; use string keys",
		key.Type())
}

func newKeySetType(keyType reflect.Type) reflect.Type {
	return reflect.MapOf(keyType, reflect.TypeFor[struct{}]())
}

// transcodeValue decodes the encoding of source into the target of pointer, and reports whether both steps succeeded.
func transcodeValue(source, pointer reflect.Value) bool {
	document, err := json.Marshal(source.Interface())
	return err == nil && json.Unmarshal(document, pointer.Interface()) == nil
}
