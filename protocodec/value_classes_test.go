package protocodec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/protocodec"
)

// newMessage returns an empty message whose only field has fieldType, which is a list's with the prefix "[]" and a map's as KEY:VALUE.
func newMessage(t *testing.T, fieldType string) proto.Message {
	declaration := fmt.Sprintf(`field {name: "value" number: 1 type: TYPE_%s}`, fieldType)
	if element, isList := strings.CutPrefix(fieldType, "[]"); isList {
		declaration = fmt.Sprintf(`field {name: "value" number: 1 label: LABEL_REPEATED type: TYPE_%s}`, element)
	} else if key, value, isMap := strings.Cut(fieldType, ":"); isMap {
		declaration = fmt.Sprintf(`field {name: "value" number: 1 label: LABEL_REPEATED type_name: "ValueEntry"} nested_type {name: "ValueEntry"
			options {map_entry: true} field {name: "key" number: 1 type: TYPE_%s} field {name: "value" number: 2 type: TYPE_%s}}`, key, value)
	} else if fieldType == "MESSAGE" {
		declaration = `field {name: "value" number: 1 type_name: "M"}`
	}
	var file descriptorpb.FileDescriptorProto
	require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, `name: "m.proto" syntax: "proto3" message_type {name: "M" %s}`, declaration), &file))
	descriptor, err := protodesc.NewFile(&file, nil)
	require.NoError(t, err)
	return dynamicpb.NewMessage(descriptor.Messages().Get(0))
}

func TestSchemaRefusesAValueThatTheNewTypeReadsDifferently(t *testing.T) {
	for _, test := range []struct {
		sentType, value, receivedType string
		isExact                       bool
	}{
		{"INT64", "-500", "UINT64", false},
		{"UINT64", "18446744073709551116", "INT64", false},
		{"UINT64", "18446744073709551116", "INT32", false},
		{"INT64", "500", "SINT64", false},
		{"SINT32", "500", "INT32", false},
		{"FLOAT", "1.5", "FIXED32", false},
		{"SFIXED64", "3", "DOUBLE", false},
		{"FIXED32", "4000000000", "SFIXED32", false},
		{"[]INT64", "[1, -500]", "[]UINT64", false},
		{"[]INT32", "[65, 66]", "STRING", false},
		{"STRING", `"AB"`, "[]INT32", false},
		{"[]FIXED32", "[1, 2]", "[]FIXED64", false},
		{"MESSAGE", "{value {}}", "STRING", false},
		{"STRING:INT64", `{key: "a" value: -500}`, "STRING:UINT64", false},
		{"INT64:STRING", `{key: -500 value: "a"}`, "UINT64:STRING", false},
		{"INT64", "500", "UINT64", true},
		{"INT32", "-500", "INT64", true},
		{"UINT32", "4000000000", "INT64", true},
		{"SINT32", "-500", "SINT64", true},
		{"SFIXED32", "500", "FIXED32", true},
		{"INT64", "500", "[]INT64", true},
		{"STRING", `"AB"`, "BYTES", true},
		{"MESSAGE", "{value {}}", "BYTES", true},
		{"STRING:INT32", `{key: "a" value: -500}`, "STRING:INT64", true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			sent := newMessage(t, test.sentType)
			require.NoError(t, prototext.Unmarshal([]byte("value: "+test.value), sent))
			schema := protocodec.Codec{}.MarshalSchema(sent)
			require.NoError(t, protocodec.Codec{}.CheckSchema(schema, sent))
			if err := (protocodec.Codec{}).CheckSchema(schema, newMessage(t, test.receivedType)); test.isExact {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
			}
		})
	}
}

func TestSeveralValuesForOneFieldAreRefused(t *testing.T) {
	_, err := convertMessage[*wrapperspb.StringValue](t, &fieldmaskpb.FieldMask{Paths: []string{"a", "b"}})
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	// Fields 1 and 4 of Value belong to one oneof.
	_, err = convertMessage[*structpb.Value](t, &descriptorpb.FeatureSet{
		FieldPresence: descriptorpb.FeatureSet_EXPLICIT.Enum(), Utf8Validation: descriptorpb.FeatureSet_UTF8_VALIDATION_UNKNOWN.Enum(),
	})
	require.ErrorContains(t, err, "several values")
	received, err := convertMessage[*wrapperspb.StringValue](t, &fieldmaskpb.FieldMask{Paths: []string{"a"}})
	require.NoError(t, err)
	require.Equal(t, "a", received.Value)
}
