package jsoncodec

import (
	"encoding/json"
	"reflect"
	"slices"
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
