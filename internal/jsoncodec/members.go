package jsoncodec

import (
	"reflect"
	"strings"
)

// Member describes a member of the JSON object of a struct.
type Member struct {
	Name  string
	Field reflect.StructField
	// IsOptional says that encoding/json can omit the member, and IsOmittedIfNil that a tag option makes it do so.
	IsOptional, IsOmittedIfNil bool
	// IsQuoted comes from the tag option string.
	IsQuoted bool
}

// ListMembers returns the members that encoding/json writes for structType, in their order, unless that has a marshaler.
func ListMembers(structType reflect.Type) (members []Member) {
	for _, f := range getPlan(structType).fields {
		declared := structType.FieldByIndex(f.index)
		tag := declared.Tag.Get("json")
		members = append(members, Member{
			Name: f.name, Field: declared, IsOptional: f.isOptional, IsQuoted: f.isQuoted,
			IsOmittedIfNil: strings.Contains(tag, ",omitempty") || strings.Contains(tag, ",omitzero"),
		})
	}
	return members
}

// IsByteSlice reports whether encoding/json represents goType in base64, unless it has a marshaler.
func IsByteSlice(goType reflect.Type) bool { return getPlan(goType).isByteSlice() }
