package integration_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/apipb"
	"google.golang.org/protobuf/types/known/typepb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/protocodec"
)

type shipment struct {
	ID   int
	Note string `json:",omitempty"`
}

// insuredShipment is shipment with an added field. Without its envelope, a value with an empty Note looks like a rename of that.
type insuredShipment struct {
	shipment

	Insurer string
}

// convertResponse returns sent, as the caller of another instance decodes it.
func convertResponse[Sent, Received any](t *testing.T, sent Sent, senderCodec, receiverCodec callkernel.Codec) (Received, error) {
	cluster := kerneltest.NewCluster(t, "booking-1", "customs-1")
	cluster.Nodes[1].Register = func(k *callkernel.Kernel) {
		callkernel.NewMethod[Sent, Sent]("customs", "get", callkernel.WithCodec(senderCodec)).
			HandleTx(k, func(context.Context, *callkernel.Tx, Sent) (Sent, error) { return sent, nil })
	}
	cluster.Start()
	caller := cluster.Nodes[0]
	id := kerneltest.Call(caller, callkernel.NewMethod[Sent, Sent]("customs", "get", callkernel.WithCodec(senderCodec)), sent)
	return callkernel.NewMethod[Received, Received]("customs", "get", callkernel.WithCodec(receiverCodec)).Wait(cluster.Context, caller.Kernel, id)
}

func TestJSONDocumentCarriesNothingButItsValue(t *testing.T) {
	t.Parallel()
	sent := insuredShipment{shipment{ID: 7}, "Acme"}
	expected, err := json.Marshal(sent)
	require.NoError(t, err)
	document, err := convertResponse[insuredShipment, []byte](t, sent, callkernel.JSONCodec{}, callkernel.BytesCodec{})
	require.NoError(t, err)
	require.Equal(t, string(expected), string(document))
	received, err := convertResponse[insuredShipment, shipment](t, sent, callkernel.JSONCodec{}, callkernel.JSONCodec{})
	require.NoError(t, err)
	require.Equal(t, sent.shipment, received)
}

func TestPayloadWithTrailerOfFormat4IsDecoded(t *testing.T) {
	t.Parallel()
	const stored = `{"ID":7,"Insurer":"Acme"}` + "\r \n\r   \t \r \n" // What b70e4a4 encodes for an insuredShipment.
	received, err := convertResponse[[]byte, shipment](t, []byte(stored), callkernel.BytesCodec{}, callkernel.JSONCodec{})
	require.NoError(t, err)
	require.Equal(t, shipment{ID: 7}, received)
}

func convertMessage[Received, Sent proto.Message](t *testing.T, sent Sent) (Received, error) {
	return convertResponse[Sent, Received](t, sent, protocodec.Codec{}, protocodec.Codec{})
}

func TestRenumberedProtobufFieldIsRefused(t *testing.T) {
	t.Parallel()
	// The field "number" is 2 in an EnumValue and 3 in a Field, whose 2 is "cardinality".
	_, movedErr := convertMessage[*typepb.Field](t, &typepb.EnumValue{Number: 7})
	_, nestedErr := convertMessage[*typepb.Type](t, &typepb.Enum{Enumvalue: []*typepb.EnumValue{{}, {Number: 7}}})
	_, renamedErr := convertMessage[*descriptorpb.ServiceOptions](t, wrapperspb.Bool(true))
	for _, err := range []error{movedErr, nestedErr, renamedErr} {
		require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	}
	require.ErrorContains(t, movedErr, "Field.number has number 3, but number 2 in the payload")
	require.ErrorContains(t, nestedErr, "Field.number has number 3")
	require.ErrorContains(t, renamedErr, "ServiceOptions.deprecated may be number 1")
}

func TestRenamedAndReservedProtobufFieldsAreAccepted(t *testing.T) {
	t.Parallel()
	renamed, err := convertMessage[*apipb.Mixin](t, &apipb.Method{Name: "a", RequestTypeUrl: "b", ResponseTypeUrl: "removed"})
	require.NoError(t, err)
	require.Equal(t, "b", renamed.Root)
	_, err = convertMessage[*descriptorpb.MessageOptions](t, &typepb.Field{Packed: true}) // MessageOptions reserves its number.
	require.NoError(t, err)
}

func TestRunWithRenumberedRequestIsSuspended(t *testing.T) {
	t.Parallel()
	node, codec := kerneltest.NewCluster(t, "customs-1").Nodes[0], callkernel.WithCodec(protocodec.Codec{})
	node.Register = func(k *callkernel.Kernel) {
		callkernel.NewMethod[*typepb.Field, *typepb.Field]("customs", "clear", codec).
			Handle(k, func(context.Context, *callkernel.Run, *typepb.Field) (callkernel.CommitFunc[*typepb.Field], error) {
				return nil, nil
			})
	}
	node.Start()
	id := kerneltest.Call(node, callkernel.NewMethod[*typepb.EnumValue, *typepb.Field]("customs", "clear", codec), &typepb.EnumValue{Number: 7})
	node.WaitForStatus(id, func(status callkernel.Status) bool { return callkernel.GetCode(status.Err) == callkernel.CodeSuspended })
}
