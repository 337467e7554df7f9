package jsoncodec

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type sortedIDs []int

func (s *sortedIDs) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]int)(s))
	slices.Sort(*s)
	return err
}

func TestReorderedNumbersAreNotTakenForRounded(t *testing.T) {
	require.NoError(t, CheckInput([]byte("[20000002, 20000001]"), reflect.TypeFor[sortedIDs]()))
}

func TestOutputKeepsALargeIntegerInAnInterface(t *testing.T) {
	document, err := MarshalOutput([]any{int64(9007199254740993)})
	require.NoError(t, err)
	require.Equal(t, "[9007199254740993]", string(document))
}

type sparseLines []struct {
	Cents int `json:",omitempty"`
}

func (s *sparseLines) UnmarshalJSON(data []byte) error {
	type plain sparseLines
	return json.Unmarshal(data, (*plain)(s))
}

func TestOmittedZerosDoNotHideAnUnknownMember(t *testing.T) {
	zeros := strings.Repeat(`{"Cents": 0},`, maxProbeCount+1)
	require.NoError(t, CheckInput([]byte("["+zeros+`{"Cents": 500}]`), reflect.TypeFor[sparseLines]()))
	require.ErrorContains(t, CheckInput([]byte("["+zeros+`{"Cnets": 500}]`), reflect.TypeFor[sparseLines]()), "Cnets")
}

type weighing struct {
	Reference string
	Grams     float32
}

func (w *weighing) UnmarshalJSON(data []byte) error {
	type plain weighing
	return json.Unmarshal(data, (*plain)(w))
}

func TestSameDigitsElsewhereDoNotHideARoundedNumber(t *testing.T) {
	require.ErrorContains(t, CheckInput([]byte(`{"Reference": "20000001", "Grams": 20000001}`), reflect.TypeFor[weighing]()), "exactly")
}

func TestQuotedNullIsNoNumber(t *testing.T) {
	type charge struct {
		Cents int64  `json:",string"`
		Limit *int64 `json:",string"`
		Note  string
	}
	require.ErrorContains(t, CheckInput([]byte(`{"Cents": "null"}`), reflect.TypeFor[charge]()), "null")
	require.NoError(t, CheckInput([]byte(`{"Cents": "5", "Limit": "null", "Note": "null"}`), reflect.TypeFor[charge]()))
}

func TestNullIsAcceptedForAPointerToAnArray(t *testing.T) {
	requestType := reflect.TypeFor[struct{ Position *[2]float64 }]()
	require.NoError(t, CheckInput([]byte(`{"Position": null}`), requestType))
	require.Error(t, CheckInput([]byte(`{"Position": []}`), requestType))
	require.Error(t, CheckInput([]byte(`[null]`), reflect.TypeFor[[][2]float64]()))
}
