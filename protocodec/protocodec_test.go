package protocodec_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/protocodec"
)

func TestMessagesRoundTripThroughCall(t *testing.T) {
	upper := callkernel.NewMethod[*wrapperspb.StringValue, *wrapperspb.StringValue]("text", "upper", callkernel.WithCodec(protocodec.Codec{}))
	node := kerneltest.NewCluster(t, "text-1").Nodes[0]
	node.Register = func(k *callkernel.Kernel) {
		upper.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
			return wrapperspb.String(strings.ToUpper(request.Value)), nil
		})
	}
	node.Start()

	for expected, request := range map[string]*wrapperspb.StringValue{"DOCK": wrapperspb.String("dock"), "": nil} {
		response, err := kerneltest.CallAndWait(node, upper, request)
		require.NoError(t, err)
		require.Equal(t, expected, response.Value)
	}
}

func TestEqualMapsHaveEqualEncodings(t *testing.T) {
	message, err := structpb.NewStruct(map[string]any{"a": 1, "b": 2, "c": 3, "d": 4, "e": 5})
	require.NoError(t, err)
	encodings := map[string]bool{}
	for range 50 {
		data, err := protocodec.Codec{}.Marshal(message)
		require.NoError(t, err)
		encodings[string(data)] = true
	}
	require.Len(t, encodings, 1)
}

func TestInvalidTypesAndDataReturnErrors(t *testing.T) {
	var codec protocodec.Codec
	_, err := codec.Marshal("text")
	require.ErrorContains(t, err, "value has type string")
	for _, target := range []any{nil, 1, new(string), new(*string), new(wrapperspb.StringValue)} {
		require.ErrorContains(t, codec.Unmarshal(nil, target), "target has type")
	}
	require.ErrorContains(t, codec.Unmarshal([]byte{0xff}, new(*wrapperspb.StringValue)), "invalid wire-format")
}
