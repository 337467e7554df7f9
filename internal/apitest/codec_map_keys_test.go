package apitest_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

// abbreviatedDay is written as its first three letters.
type abbreviatedDay string

func (d abbreviatedDay) MarshalText() ([]byte, error) { return []byte(d[:3]), nil }

func (d *abbreviatedDay) UnmarshalText(text []byte) error {
	*d = map[string]abbreviatedDay{"mon": "monday", "tue": "tuesday"}[string(text)]
	return nil
}

// portCode is normalized to upper case by its unmarshaler.
type portCode string

func (c portCode) MarshalText() ([]byte, error) { return []byte(c), nil }

func (c *portCode) UnmarshalText(text []byte) error {
	*c = portCode(strings.ToUpper(string(text)))
	return nil
}

func TestMapKeyWhoseMarshalerIsSkippedIsRefused(t *testing.T) {
	changed := map[abbreviatedDay]int{"monday": 500}
	_, err := jsoncodec.Marshal(changed, reflect.TypeOf(changed))
	require.ErrorContains(t, err, "for a map key")

	actual, err := convertPayload(t, map[portCode]int{"OSL": 1, "rtm": 2}, map[portCode]int{})
	require.NoError(t, err)
	require.Equal(t, map[portCode]int{"OSL": 1, "RTM": 2}, actual)
}

func TestNamesThatAreOneMapKeyAreRefused(t *testing.T) {
	_, err := convertPayload(t, map[string]int{"7": 500, "07": 300}, map[int]int{})
	require.ErrorContains(t, err, "the same key")
	_, err = convertPayload(t, map[string]int{"osl": 500, "OSL": 300}, map[portCode]int{})
	require.ErrorContains(t, err, "the same key")

	actual, err := convertPayload(t, map[string]int{"7": 500, "08": 300}, map[int]int{})
	require.NoError(t, err)
	require.Equal(t, map[int]int{7: 500, 8: 300}, actual)
}

func TestMapKeysWithOneTextAreRefused(t *testing.T) {
	pickup := time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)
	merged := map[time.Time]int{pickup: 500, pickup.In(time.FixedZone("GMT", 0)): 300}
	_, err := jsoncodec.Marshal(merged, reflect.TypeOf(merged))
	require.ErrorContains(t, err, "the same text")

	distinct := map[time.Time]int{pickup: 500, pickup.Add(time.Hour): 300}
	actual, err := convertPayload(t, distinct, distinct)
	require.NoError(t, err)
	require.Equal(t, distinct, actual)
}
