package protocodec_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/protocodec"
)

func TestResubmissionIgnoresRemovedField(t *testing.T) {
	upper := callkernel.NewMethod[*wrapperspb.StringValue, *wrapperspb.StringValue]("text", "upper", callkernel.WithCodec(protocodec.Codec{}))
	node, key := kerneltest.NewCluster(t, "text-1").Nodes[0], callkernel.WithIdempotencyKey("key")
	node.Start()
	first := wrapperspb.String("dock")
	first.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 2, protowire.VarintType), 7))
	expected := kerneltest.Call(node, upper, first, key)
	require.Equal(t, expected, kerneltest.Call(node, upper, wrapperspb.String("dock"), key))
	_, err := kerneltest.TryCall(node, upper, wrapperspb.String("other"), key)
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
}
