package kerneltest

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// ShutDownAtOnce calls shutdown with a context that has ended. It accepts ErrReplicasNeeded, since a group may still be growing.
func ShutDownAtOnce(tb testing.TB, shutdown func(context.Context) error) {
	tb.Helper()
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	if err := shutdown(ended); !errors.Is(err, callkernel.ErrReplicasNeeded) {
		assert.NoError(tb, err)
	}
}
