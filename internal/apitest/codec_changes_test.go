package apitest_test

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

type (
	oldPrice struct {
		Cents int `json:"cents"`
	}
	newPrice struct {
		AmountCents int `json:"amount_cents"`
	}
	declaredPrice struct {
		AmountCents int `json:"amount_cents,omitempty" callkernel:"formerly=cents"`
	}
	optionalPrice struct {
		AmountCents int `json:"amount_cents,omitempty"`
	}
	// aliasPrice has the usual custom unmarshaler, which delegates to encoding/json.
	aliasPrice newPrice
	// legacyPrice accepts the former name by itself.
	legacyPrice newPrice

	order struct {
		ID   int
		Note string `json:",omitempty"`
	}
	wrapper[T any] struct {
		Item T `json:",omitzero"`
	}
)

func (p *aliasPrice) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*newPrice)(p)) }

func (p *legacyPrice) UnmarshalJSON(data []byte) error {
	var both struct {
		oldPrice
		newPrice
	}
	err := json.Unmarshal(data, &both)
	p.AmountCents = both.Cents + both.AmountCents
	return err
}

func wrap[T any](item T) wrapper[T] { return wrapper[T]{item} }

// encodeFormat4 returns a JSON payload as database format 4 stores it: each hash follows the document in base 4, with whitespace as digits.
func encodeFormat4(encoded envelope.Envelope) []byte {
	payload := bytes.Clone(encoded.Body)
	for _, hash := range encoded.OmittedFields {
		for shift := envelope.HashBits - 2; shift >= 0; shift -= 2 {
			payload = append(payload, " \t\n\r"[hash>>shift%4])
		}
	}
	return payload
}

// convertPayload encodes sent, and decodes the payload as the type of target, in the forms of database formats 5 and 4.
func convertPayload(t *testing.T, sent, target any) (any, error) {
	t.Helper()
	encoded, err := jsoncodec.Marshal(sent, reflect.TypeOf(sent))
	require.NoError(t, err)
	var results [2]any
	var errs [2]error
	for index, payload := range [][]byte{encoded.Seal(), encodeFormat4(encoded)} {
		decoded := reflect.New(reflect.TypeOf(target))
		errs[index] = jsoncodec.Unmarshal(envelope.Open(payload), decoded.Interface())
		results[index] = decoded.Elem().Interface()
	}
	require.Equal(t, results[0], results[1])
	require.Equal(t, errs[0], errs[1])
	if errs[0] != nil {
		require.ErrorIs(t, callkernel.JSONCodec{}.Unmarshal(encoded.Body, reflect.New(reflect.TypeOf(target)).Interface()), callkernel.ErrInvalidPayload)
	}
	return results[0], errs[0]
}

func TestChangedTypeIsNeverDecodedSilently(t *testing.T) {
	price := oldPrice{Cents: 1500}
	type embeddedPointer struct{ *Embedded }
	type movedPrice struct {
		Cents int `json:"cents"`
		Item  order
	}
	type priceInOrder struct {
		order
		oldPrice
	}
	for name, test := range map[string]struct {
		sent, target any
		expected     string
	}{
		"rename":                {price, newPrice{}, `has the field "cents", which apitest_test.newPrice lacks, and lacks its field "amount_cents"`},
		"rollback":              {newPrice{1}, oldPrice{}, `"amount_cents"`},
		"omitempty":             {price, optionalPrice{}, `"amount_cents"`},
		"omitempty at sender":   {optionalPrice{1}, oldPrice{}, `"amount_cents"`},
		"inside omitzero":       {wrapper[oldPrice]{price}, wrapper[newPrice]{}, `field "Item": `},
		"pointer":               {wrapper[*oldPrice]{&price}, wrapper[*optionalPrice]{}, `field "Item": `},
		"slice":                 {[][]oldPrice{{}, {price}}, [][]newPrice{}, `field "*.*": `},
		"map":                   {map[string]oldPrice{"key": price}, map[string]newPrice{}, `field "*": `},
		"embedded":              {struct{ oldPrice }{price}, struct{ newPrice }{}, `"amount_cents"`},
		"embedded pointer":      {price, embeddedPointer{}, `lacks its field "A"`},
		"custom unmarshaler":    {wrapper[oldPrice]{price}, wrapper[aliasPrice]{}, `"amount_cents"`},
		"nested in a new field": {price, wrapper[oldPrice]{}, `lacks its field "Item"`},
		"moved":                 {movedPrice{1500, order{ID: 1}}, wrapper[priceInOrder]{}, `"cents" has moved`},
		"omitted elsewhere": {
			struct{ A, B any }{price, optionalPrice{}}, struct{ A, B optionalPrice }{}, `field "A": `,
		},
		"fraction":           {wrapper[float64]{1.5}, wrapper[int]{}, `field "Item": the JSON number does not fit type int`},
		"integer as float":   {wrapper[int64]{9007199254740993}, wrapper[float64]{}, "cannot hold the JSON number"},
		"integer as untyped": {wrapper[int64]{9007199254740993}, map[string]any{}, "cannot hold the JSON number"},
		"narrower float":     {0.123456789012, float32(0), "cannot hold the JSON number"},
		"shorter array":      {[3]int{1, 2, 3}, [2]int{}, "more elements"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := convertPayload(t, test.sent, test.target)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestCompatibleChangesKeepWorking(t *testing.T) {
	type extendedOrder struct {
		order

		Coupon string `json:",omitempty"`
	}
	type replacedOrder struct {
		order

		Weight int
		_      struct{} `callkernel:"removed=Coupon"`
	}
	type identifiedOrder struct{ ID int }
	type upperCasePrice struct{ CENTS int }
	type signedPrice struct {
		declaredPrice

		Body json.RawMessage
	}
	extended, price := extendedOrder{order{ID: 7}, "spring"}, oldPrice{Cents: 1500}
	for name, test := range map[string]struct{ sent, expected any }{
		"removed":                  {order{7, "note"}, identifiedOrder{7}},
		"added":                    {identifiedOrder{7}, extendedOrder{order: order{ID: 7}}},
		"unknown beside omitted":   {extended, order{ID: 7}},
		"the same at depth":        {wrap(map[int][]extendedOrder{1: {extended}}), wrap(map[int][]order{1: {{ID: 7}}})},
		"added and removed apart":  {struct{ A, B any }{extended, struct{}{}}, struct{ A, B identifiedOrder }{A: identifiedOrder{7}}},
		"declared removal":         {extended, replacedOrder{order: order{ID: 7}}},
		"declared rename":          {price, declaredPrice{1500}},
		"declared rename at depth": {wrap(map[int][]*oldPrice{1: {&price, nil}}), wrap(map[int][]*declaredPrice{1: {{1500}, nil}})},
		"raw beside a rename":      {json.RawMessage(`{"cents":1,"Body":{"z":1.0,"a":2}}`), signedPrice{declaredPrice{1}, []byte(`{"z":1.0,"a":2}`)}},
		"both names":               {json.RawMessage(`{"cents":1,"amount_cents":2}`), declaredPrice{2}},
		"case":                     {price, upperCasePrice{1500}},
		"own legacy unmarshaler":   {price, legacyPrice{1500}},
		"its zero value":           {oldPrice{}, legacyPrice{}},
		"wider number":             {wrapper[int]{1 << 53}, wrapper[float64]{1 << 53}},
		"longer literal":           {json.RawMessage(`[0.10000000000000001,1e2]`), []float64{0.1, 100}},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := convertPayload(t, test.sent, test.expected)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestMisspelledDeclarationIsRefused(t *testing.T) {
	type price struct {
		Cents int `callkernel:"formely=amount"`
	}
	_, err := callkernel.JSONCodec{}.Marshal([]price{})
	require.ErrorContains(t, err, `the option "formely=amount"; expected formerly=NAME or removed=NAME`)
}

func TestRenamedResponseNeedsDeclaration(t *testing.T) {
	quote := callkernel.NewMethod[int, oldPrice]("payments", "quote")
	ctx, node := startSingleNode(t, func(k *callkernel.Kernel) {
		quote.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, cents int) (oldPrice, error) { return oldPrice{cents}, nil })
	})
	id := kerneltest.Call(node, quote, 1500)
	_, err := callkernel.NewMethod[int, newPrice]("payments", "quote").Wait(ctx, node.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	response, err := callkernel.NewMethod[int, declaredPrice]("payments", "quote").Wait(ctx, node.Kernel, id)
	require.NoError(t, err)
	require.Equal(t, 1500, response.AmountCents)
}

func TestAddedOptionalFieldKeepsIdempotencyKey(t *testing.T) {
	_, node := startSingleNode(t)
	key := callkernel.WithIdempotencyKey("order-7")
	first := kerneltest.Call(node, callkernel.NewMethod[struct{ ID int }, int]("payments", "order"), struct{ ID int }{7}, key)
	require.Equal(t, first, kerneltest.Call(node, callkernel.NewMethod[order, int]("payments", "order"), order{ID: 7}, key))
}
