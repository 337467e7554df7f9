package apitest_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

// openPeriod writes a zero end as null.
type openPeriod struct{ Start, End time.Time }

func (p openPeriod) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Start": p.Start, "End": nil})
}

func (p *openPeriod) UnmarshalJSON(data []byte) error {
	type plain openPeriod
	return json.Unmarshal(data, (*plain)(p))
}

// nullableCents writes zero as null, and needs no unmarshaler.
type nullableCents int

func (c nullableCents) MarshalJSON() ([]byte, error) {
	if c == 0 {
		return []byte("null"), nil
	}
	return json.Marshal(int(c))
}

// route resembles a wrapper while it is empty, but gives its stops another form.
type route struct{ stops []struct{ port string } }

func (r route) MarshalJSON() ([]byte, error) {
	ports := []string{}
	for _, stop := range r.stops {
		ports = append(ports, stop.port)
	}
	return json.Marshal(ports)
}

func (r *route) UnmarshalJSON(data []byte) error {
	var ports []string
	err := json.Unmarshal(data, &ports)
	for _, port := range ports {
		r.stops = append(r.stops, struct{ port string }{port})
	}
	return err
}

func TestCustomTypesDecodeTheirOwnDocuments(t *testing.T) {
	for _, value := range []any{
		openPeriod{Start: time.Unix(5, 0).UTC()}, route{[]struct{ port string }{{"Oslo"}}}, newOptional("MSKU"), newOptional([]byte{1}),
		newOptional(wrap(time.Unix(5, 0).UTC())), []nullableCents{0, 5},
	} {
		actual, err := convertPayload(t, value, value)
		require.NoError(t, err, "%T", value)
		require.Equal(t, value, actual)
	}
}

func TestWrapperHidesNoLossFromTheSender(t *testing.T) {
	_, err := callkernel.JSONCodec{}.Marshal(newOptional(wrap(timedPrice{time.Now(), 500})))
	assert.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	_, err = callkernel.JSONCodec{}.Marshal(newOptional(timedPrice{time.Now(), 500}))
	assert.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	assert.ErrorContains(t, decodeWithEnvelope(t, newOptional("MSKU"), optional[[]byte]{}), "base64")
	assert.ErrorContains(t, decodeWithEnvelope(t, newOptional([]byte("MSKU")), optional[string]{}), "base64")
	renamed, err := convertPayload(t, newOptional(map[string]oldPrice{"a": {500}}), optional[map[string]declaredPrice]{})
	require.NoError(t, err)
	assert.Equal(t, newOptional(map[string]declaredPrice{"a": {500}}), renamed)
}

func TestMoveOfARepeatedNameIsRefused(t *testing.T) {
	sent := struct {
		Cents int
		Items []netPrice
		Item  order `json:",omitzero"`
	}{Cents: 500}
	assert.ErrorContains(t, decodeWithEnvelope(t, sent, struct {
		Items []netPrice
		Item  netPrice `json:",omitzero"`
	}{}), "has moved")
	assert.NoError(t, decodeWithEnvelope(t, sent, struct{ Items []netPrice }{}))
}

func TestEmbeddedPointerThatWouldArriveAsNilIsRefused(t *testing.T) {
	type Insurance struct {
		Cents int `json:",omitempty"`
	}
	type Coverage struct{ Cents int }
	type insured struct {
		*Insurance
		*strings.Reader // It has no field to send.

		ID int
	}
	type covered struct{ *Coverage }
	empty := insured{Insurance: &Insurance{}}
	_, err := jsoncodec.Marshal(empty, reflect.TypeOf(empty))
	require.ErrorContains(t, err, "decoded as nil")

	for _, value := range []any{insured{ID: 1}, insured{Insurance: &Insurance{1}}, covered{&Coverage{}}} {
		actual, err := convertPayload(t, value, value)
		require.NoError(t, err, "%+v", value)
		require.Equal(t, value, actual)
	}
	_, err = convertPayload(t, insured{Reader: new(strings.Reader)}, insured{})
	require.NoError(t, err)
}

func TestFieldHashesNoticeANilEmbeddedPointer(t *testing.T) {
	type insured struct {
		*wrapper[oldPrice]

		ID int
	}
	first, _ := jsoncodec.ComputeFieldHashes(insured{new(wrap(oldPrice{900})), 17}, 1)
	_, comparison := jsoncodec.CompareFieldHashes(insured{ID: 17}, first)
	require.Equal(t, jsoncodec.Different, comparison)
}

func TestEmbeddedPointerToUnexportedStructIsRefused(t *testing.T) {
	type coverage struct{ Cents int }
	type covered struct {
		*coverage

		ID int
	}
	type tagged struct {
		*coverage `json:"coverage,omitempty"`

		ID int
	}
	type required struct {
		*coverage `json:"coverage"`
	}
	for _, value := range []any{covered{coverage: &coverage{500}}, tagged{coverage: &coverage{500}}, required{}} {
		_, err := jsoncodec.Marshal(value, reflect.TypeOf(value))
		assert.ErrorContains(t, err, "unexported struct", "%T", value)
	}
	for _, value := range []any{covered{ID: 1}, tagged{ID: 1}} {
		actual, err := convertPayload(t, value, value)
		require.NoError(t, err)
		require.Equal(t, value, actual)
	}
}
