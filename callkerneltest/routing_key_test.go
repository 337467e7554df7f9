package callkerneltest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestRoutingKeysAreRequiredOnlyByOption(t *testing.T) {
	for isRequired, expected := range map[bool]error{false: nil, true: callkernel.ErrInvalidArgument} {
		callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, RequireRoutingKeys: isRequired}, func(t testing.TB, sim *callkerneltest.Simulation) {
			caller := sim.AddInstance("payments-1", "payments", nil)
			sim.AddInstance("payments-2", "payments", nil)
			sim.Start()
			require.ErrorIs(t, caller.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := charge.Call(ctx, tx, 1)
					return err
				})
			}), expected)
		})
	}
}
