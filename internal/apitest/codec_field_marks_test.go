package apitest_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

func decodeWithEnvelope(t *testing.T, sent, target any) error {
	t.Helper()
	encoded, err := jsoncodec.Marshal(sent, reflect.TypeOf(sent))
	require.NoError(t, err)
	return jsoncodec.Unmarshal(encoded, reflect.New(reflect.TypeOf(target)).Interface())
}

func TestChangeBetweenStringAndBytesIsRefused(t *testing.T) {
	const waybill = "GF2027000417" // It is valid base64.
	type renamed struct {
		Waybill []byte `callkernel:"formerly=Item"`
	}
	for name, test := range map[string]struct{ sent, target any }{
		"to bytes":        {wrap(waybill), wrapper[[]byte]{}},
		"to string":       {wrap([]byte(waybill)), wrapper[string]{}},
		"root":            {waybill, []byte{}},
		"line break":      {wrap("GF20\n2700"), wrapper[[]byte]{}},
		"elements":        {wrap([][]byte{nil, {1}}), wrapper[[]*string]{}},
		"map":             {map[string]wrapper[string]{"a": {waybill}}, map[string]wrapper[[]byte]{}},
		"interface":       {wrap[any](waybill), wrapper[[]byte]{}},
		"declared rename": {wrap(waybill), renamed{}},
	} {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, decodeWithEnvelope(t, test.sent, test.target), "base64") })
	}
	type both struct {
		Text  string
		Bytes []byte
		Raw   json.RawMessage
	}
	sent := both{waybill, []byte(waybill), json.RawMessage(`"` + waybill + `"`)}
	received, err := convertPayload(t, sent, sent)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.NoError(t, decodeWithEnvelope(t, []string{""}, [][]byte{}))
}

func TestMoveIntoAnEmptyStructIsRefused(t *testing.T) {
	type (
		oldTerms struct{ Coupon string }
		newTerms struct {
			Coupon  string
			Deposit int
		}
		booking[T any] struct {
			Deposit int
			Item    T `json:",omitzero"`
		}
		declared struct {
			Item newTerms `json:",omitzero" callkernel:"removed=Deposit"`
		}
	)
	for name, test := range map[string]struct{ sent, target any }{
		"omitted":     {booking[oldTerms]{Deposit: 500}, wrapper[newTerms]{}},
		"pointer":     {booking[*oldTerms]{Deposit: 500}, wrapper[*newTerms]{}},
		"two levels":  {booking[wrapper[oldTerms]]{Deposit: 500}, wrapper[wrapper[newTerms]]{}},
		"empty slice": {booking[[]oldTerms]{500, []oldTerms{}}, wrapper[[]newTerms]{}},
		"empty map":   {booking[map[string]oldTerms]{500, map[string]oldTerms{}}, wrapper[map[string]newTerms]{}},
		"null":        {booking[[]*oldTerms]{500, []*oldTerms{nil}}, wrapper[[]*newTerms]{}},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorContains(t, decodeWithEnvelope(t, test.sent, test.target), `"deposit" has moved`)
		})
	}
	require.NoError(t, decodeWithEnvelope(t, booking[oldTerms]{Deposit: 500}, declared{}))
	require.NoError(t, decodeWithEnvelope(t, booking[oldTerms]{}, wrapper[newTerms]{}), "no value is lost")
	require.NoError(t, decodeWithEnvelope(t, booking[newTerms]{Deposit: 500}, wrapper[newTerms]{}), "the sender has both fields")
}
