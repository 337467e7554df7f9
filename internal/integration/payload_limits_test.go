package integration_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/protocodec"
)

type treeNode struct {
	Left, Right *treeNode `json:",omitempty"`
	Label       string    `json:",omitempty" callkernel:"formerly=Name"`
}

// wideLine occupies 256 bytes, and is encoded as "{}" while it is zero.
type wideLine struct {
	Notes [15]string `json:",omitzero"`
	Item  string     `json:",omitempty"`
}

func repeatElement(element string, documentBytes int) string {
	return "[" + strings.Repeat(element+",", (documentBytes-2)/(len(element)+1)-1) + element + "]"
}

func tryShipment[T any](node *kerneltest.Node, request T, options ...callkernel.MethodOption) error {
	options = append(options, callkernel.WithOptionalRoutingKey())
	_, err := kerneltest.TryCall(node, callkernel.NewMethod[T, int]("shipping", "ship", options...), request)
	return err
}

func TestOversizedGoValuesAreRefused(t *testing.T) {
	t.Parallel()
	node := kerneltest.NewCluster(t, "booking-1", "shipping-1").Nodes[0]
	node.Start()
	var chain *treeNode
	var untyped, pointerCycle any
	for range 3_000_000 {
		chain = &treeNode{Left: chain}
	}
	for range 100_000 {
		untyped = []any{untyped}
	}
	cycle, mapCycle, shared := &treeNode{}, map[string]any{}, &treeNode{Label: strings.Repeat("a", 1<<10)}
	cycle.Left, cycle.Right, mapCycle["self"], pointerCycle = cycle, cycle, mapCycle, &pointerCycle
	sharedMessage, messageCycle := structpb.NewStringValue(strings.Repeat("a", 1<<20)), &descriptorpb.DescriptorProto{}
	messageCycle.NestedType = append(messageCycle.NestedType, messageCycle)
	for index := range 64 {
		if shared = (&treeNode{Left: shared, Right: shared}); index < 16 {
			sharedMessage = structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{sharedMessage, sharedMessage}})
		}
	}
	withProtobuf := callkernel.WithCodec(protocodec.Codec{})
	for name, err := range map[string]error{
		"chain": tryShipment(node, chain), "untyped chain": tryShipment(node, untyped), "cycle": tryShipment(node, cycle),
		"map cycle": tryShipment(node, mapCycle), "pointer cycle": tryShipment(node, pointerCycle),
		"message cycle": tryShipment(node, messageCycle, withProtobuf),
	} {
		require.ErrorIs(t, err, callkernel.ErrInvalidPayload, name)
		require.ErrorContains(t, err, "a cycle or more than 10000 levels", name)
	}
	for name, err := range map[string]error{
		"shared": tryShipment(node, shared), "shared message": tryShipment(node, sharedMessage, withProtobuf),
		"undecodable": tryShipment(node, make([]wideLine, 300_000)),
	} {
		require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge, name)
	}
	longText := strings.Repeat("1", 1<<20)
	for _, value := range []any{slices.Repeat([]map[string]int{{longText: 1}}, 70), slices.Repeat([]json.RawMessage{[]byte(longText)}, 70)} {
		_, err := callkernel.JSONCodec{}.Marshal(value)
		require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge, "%T is refused before it is encoded", value)
	}
	require.NoError(t, tryShipment(node, make([]wideLine, 100_000)))
}

func TestPayloadIsMeasuredBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	emptyObjects := repeatElement("{}", 1<<20)
	for name, test := range map[string]struct {
		document string
		target   any
	}{
		"structs":         {emptyObjects, new([]wideLine)},
		"pointers":        {emptyObjects, new([]*wideLine)},
		"nulls":           {repeatElement("null", 2<<20), new([]wideLine)},
		"arrays":          {repeatElement("[]", 1<<20), new([][64]int)},
		"maps":            {repeatElement(`{"":0}`, 2<<20), new(any)},
		"map values":      {repeatElement(`{"":{}}`, 1<<20), new([]map[string]wideLine)},
		"escaped name":    {`{"\u006cINES":` + emptyObjects + `}`, new(struct{ Lines []wideLine })},
		"embedded struct": {repeatElement(`{"Item":""}`, 4<<20), new([]struct{ *EmbeddedLine })},
	} {
		require.ErrorContains(t, callkernel.JSONCodec{}.Unmarshal([]byte(test.document), test.target), "once decoded; the limit is", name)
	}
	var target struct{ Kept int }
	require.NoError(t, callkernel.JSONCodec{}.Unmarshal([]byte(`{"Kept":1,"Unknown":`+emptyObjects+`}`), &target))
	require.Equal(t, 1, target.Kept)

	const emptyNestedType = "\x1a\x00"
	err := protocodec.Codec{}.Unmarshal(bytes.Repeat([]byte(emptyNestedType), 1<<20), new(*descriptorpb.DescriptorProto))
	require.ErrorContains(t, err, "once decoded; the limit is")
}

type EmbeddedLine wideLine

func TestRenameInDeepDocumentKeepsItsValue(t *testing.T) {
	t.Parallel()
	const depth = 9000
	label := strings.Repeat("a", 100<<10)
	var root *treeNode
	document := strings.Repeat(`{"Left":`, depth) + `{"Name":"` + label + `"}` + strings.Repeat("}", depth)
	require.NoError(t, callkernel.JSONCodec{}.Unmarshal([]byte(document), &root))
	for range depth {
		root = root.Left
	}
	require.Equal(t, label, root.Label)
}
