package replay

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestSavedErrorTellsApplicationCodeFromKernelCode(t *testing.T) {
	ownErr, kernelErr := base.NewApplicationError(base.CodeCancelled, "text"), &base.Error{Code: base.CodeCancelled, Message: "text"}
	for original, other := range map[*base.Error]*base.Error{ownErr: kernelErr, kernelErr: ownErr} {
		encoded, err := json.Marshal(encodeError(original))
		require.NoError(t, err)
		replayed := new(wrappedError)
		require.NoError(t, json.Unmarshal(encoded, &replayed.encodedError))
		assert.ErrorIs(t, replayed, original)
		assert.NotErrorIs(t, replayed, other)
		rebuilt, _ := errors.AsType[*base.Error](replayed)
		assert.Equal(t, original, rebuilt)

		replayed.Causes[0].StoredCode = "" // An attempt of an earlier release has matched both.
		assert.ErrorIs(t, replayed, original)
		assert.ErrorIs(t, replayed, other)
	}
}
