package protocodec_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/protocodec"
)

func convertMessage[T proto.Message](t *testing.T, sent proto.Message) (received T, err error) {
	data, err := protocodec.Codec{}.Marshal(sent)
	require.NoError(t, err)
	err = protocodec.Codec{}.Unmarshal(data, &received)
	return received, err
}

func TestChangedFieldTypeIsRefusedWithoutValue(t *testing.T) {
	const cardNumber = 4000123456789010
	_, truncatedErr := convertMessage[*wrapperspb.Int32Value](t, wrapperspb.Int64(cardNumber))
	_, droppedErr := convertMessage[*wrapperspb.Int64Value](t, wrapperspb.String("4000123456789010"))
	_, textErr := convertMessage[*wrapperspb.StringValue](t, wrapperspb.Bytes([]byte("4000123456789010\xff")))
	// Field 1 of SourceCodeInfo is a message, whose field 1 is a list of int32.
	nested, err := proto.Marshal(wrapperspb.Int64(cardNumber))
	require.NoError(t, err)
	_, nestedErr := convertMessage[*descriptorpb.SourceCodeInfo](t, wrapperspb.Bytes(nested))
	for expected, err := range map[string]error{
		"Int32Value.value": truncatedErr, "Int64Value.value": droppedErr, "invalid UTF-8": textErr, "Location.path": nestedErr,
	} {
		require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "4000123456789010")
	}
}

func TestCompatibleMessagesKeepWorking(t *testing.T) {
	seconds, err := convertMessage[*wrapperspb.Int32Value](t, &durationpb.Duration{Seconds: -7, Nanos: -1})
	require.NoError(t, err)
	require.EqualValues(t, -7, seconds.Value)
	location, err := convertMessage[*descriptorpb.SourceCodeInfo_Location](t, &descriptorpb.SourceCodeInfo_Location{Path: []int32{-1, 300}})
	require.NoError(t, err)
	require.Equal(t, []int32{-1, 300}, location.Path)
}
