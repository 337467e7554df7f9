package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestResultLastsAsLongAsItsIdempotencyKey(t *testing.T) {
	t.Parallel()
	for name, shorten := range map[string]func(*callkernel.Config){
		"Retention":      func(config *callkernel.Config) { config.Retention = 20 * time.Millisecond },
		"RetentionBytes": func(config *callkernel.Config) { config.RetentionBytes = 1 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, caller, callee := newPair(t)
			shorten(&caller.Config)
			startNode(callee, handleCharge)
			startNode(caller)
			key := callkernel.WithIdempotencyKey("booking-7")
			id := completeCall(t, caller, charge, 7, key)
			laterID := kerneltest.Call(caller, charge, 8)
			kerneltest.WaitUntil(t, "GC has deleted a later call", func() bool {
				// Only writes end segments early. The result of such a call can expire before a wait for it.
				kerneltest.Call(caller, charge, 0)
				_, err := caller.Kernel.GetStatus(ctx, laterID)
				return err != nil
			})
			caller.Restart()
			require.Equal(t, id, completeCall(t, caller, charge, 7, key))
		})
	}
}
