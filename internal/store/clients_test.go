package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestUnlabelledCallWithASchemaBelongsToNoClient(t *testing.T) {
	s := openTestStore(t, func(limits *base.Limits) { limits.PackRecords = 1 })
	for schema, expectedClient := range map[string]string{"": record.AnyClient, "schema": ""} {
		call := s.newBoundCall(string(envelope.Envelope{Schema: []byte(schema), Body: []byte("request")}.Seal()))
		call.Options = &record.CallOptions{HasIdempotencyKey: true, IdempotencyKey: "http://erp.example/orders/18"}
		s.commitCalls(call)
		s.commitCalls(finishCall(call))
		actual, err := s.reader.FindCallWithoutRequest(call.ID)
		require.NoError(t, err)
		require.Equal(t, expectedClient, actual.GetClient())
	}
}
