package protocol

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// compareValues returns an error that names the first field in which actual and expected differ.
func compareValues[T any](subject string, id any, actual, expected *T) error {
	if difference := findDifference(reflect.ValueOf(actual).Elem(), reflect.ValueOf(expected).Elem()); difference != "" {
		return fmt.Errorf("%s %v differs in %T%s", subject, id, *actual, difference)
	}
	return nil
}

// findDifference returns the path and the values of the first difference, or "". Unlike reflect.DeepEqual, it
// ignores what storage does not preserve: whether an empty slice is nil, the cause of an error, and whether
// an external payload is loaded. It compares pointers to the machine's own objects by identity.
func findDifference(actual, expected reflect.Value) string {
	var isEqual bool
	switch kind := actual.Kind(); {
	case kind == reflect.Struct:
		return findFieldDifference(actual, expected)
	case kind == reflect.Pointer && actual.Pointer() != expected.Pointer() && isRecordPointer(actual) && isRecordPointer(expected):
		return findDifference(actual.Elem(), expected.Elem())
	case kind != reflect.Slice && kind != reflect.Map:
		isEqual = actual.Equal(expected)
	case actual.Len() != expected.Len():
		return fmt.Sprintf(": length %d, expected %d", actual.Len(), expected.Len())
	case actual.Len() == 0 || actual.Pointer() == expected.Pointer():
		isEqual = true
	case kind == reflect.Map:
		isEqual = fmt.Sprint(actual) == fmt.Sprint(expected)
	case actual.Type().Elem().Kind() == reflect.Uint8:
		isEqual = bytes.Equal(actual.Bytes(), expected.Bytes())
	default:
		return findElementDifference(actual, expected)
	}
	if isEqual {
		return ""
	}
	return fmt.Sprintf(": %v, expected %v", actual, expected)
}

func isRecordPointer(pointer reflect.Value) bool {
	path := pointer.Type().Elem().PkgPath()
	return !pointer.IsNil() && (path == reflect.TypeFor[record.Meta]().PkgPath() || path == reflect.TypeFor[base.Error]().PkgPath())
}

func findElementDifference(actual, expected reflect.Value) string {
	for index := range actual.Len() {
		if difference := findDifference(actual.Index(index), expected.Index(index)); difference != "" {
			return fmt.Sprintf("[%d]%s", index, difference)
		}
	}
	return ""
}

func findFieldDifference(actual, expected reflect.Value) string {
	structType := actual.Type()
	for index := range actual.NumField() {
		switch {
		case structType == reflect.TypeFor[base.Error]() && !structType.Field(index).IsExported():
		case structType == reflect.TypeFor[record.Payload]() && actual.Field(index).Kind() == reflect.Slice &&
			!actual.FieldByName("ExternalSize").IsZero():
		default:
			if difference := findDifference(actual.Field(index), expected.Field(index)); difference != "" {
				return "." + structType.Field(index).Name + difference
			}
		}
	}
	return ""
}
