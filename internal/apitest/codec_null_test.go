package apitest_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// optional has the document of its value, or null.
type optional[T any] struct {
	value T
	isSet bool
}

func newOptional[T any](value T) optional[T] { return optional[T]{value, true} }

func (o optional[T]) MarshalJSON() ([]byte, error) {
	if !o.isSet {
		return []byte("null"), nil
	}
	return json.Marshal(o.value)
}

func (o *optional[T]) UnmarshalJSON(data []byte) error {
	o.isSet = string(data) != "null"
	return json.Unmarshal(data, &o.value)
}

func TestNullIsNeverDecodedAsAnotherValue(t *testing.T) {
	nullItem := struct{ Item *int }{}
	for _, target := range []any{wrapper[int]{}, wrapper[string]{}, wrapper[time.Time]{}, wrapper[order]{}, wrapper[[1]int]{}} {
		assert.ErrorContains(t, decodeWithEnvelope(t, nullItem, target), "null", "%T", target)
	}
	for _, target := range []any{wrapper[*string]{}, wrapper[[]int]{}, wrapper[any]{}, wrapper[optional[int]]{}, struct{}{}} {
		assert.NoError(t, decodeWithEnvelope(t, nullItem, target), "%T", target)
	}
	for _, value := range []any{wrap(new(*string)), wrap(new([]int)), wrap(new(optional[int]))} {
		_, err := callkernel.JSONCodec{}.Marshal(value)
		assert.ErrorIs(t, err, callkernel.ErrInvalidPayload, "%T", value)
	}
}

func TestChangeInsideAWrapperOrAnOmittedArrayIsChecked(t *testing.T) {
	price := oldPrice{Cents: 500}
	assert.ErrorContains(t, decodeWithEnvelope(t, newOptional(price), optional[optionalPrice]{}), `"amount_cents"`)
	assert.ErrorContains(t, decodeWithEnvelope(t, newOptional([]oldPrice{price}), optional[[]*optionalPrice]{}), `"amount_cents"`)
	assert.ErrorContains(t, decodeWithEnvelope(t, wrap([1]oldPrice{price}), wrapper[[1]newPrice]{}), `"amount_cents"`)
	renamed, err := convertPayload(t, newOptional(price), optional[declaredPrice]{})
	require.NoError(t, err)
	assert.Equal(t, newOptional(declaredPrice{500}), renamed)
	reduced, err := convertPayload(t, wrap(newOptional(annotatedOrder{order{ID: 7}, "spring"})), wrapper[optional[order]]{})
	require.NoError(t, err)
	assert.Equal(t, wrap(newOptional(order{ID: 7})), reduced)
}

// priority has a marshaler that never writes null.
type priority int

func (p priority) MarshalJSON() ([]byte, error) { return json.Marshal(int(p)) }

func TestNoZeroIsDecodedThatWasNotSent(t *testing.T) {
	assert.ErrorContains(t, decodeWithEnvelope(t, struct{ Item *int }{}, wrapper[priority]{}), "null")
	assert.ErrorContains(t, decodeWithEnvelope(t, wrap([]int{1}), wrapper[[2]int]{}), "fewer")
	assert.ErrorContains(t, decodeWithEnvelope(t, wrap(1e-50), wrapper[float32]{}), "exactly")
	assert.NoError(t, decodeWithEnvelope(t, wrap(float32(1e-45)), wrapper[float32]{}))
	assert.NoError(t, decodeWithEnvelope(t, wrap(int64(1<<31)), wrapper[float32]{}))
}
