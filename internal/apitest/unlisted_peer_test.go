package apitest_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOpenConnectionOfUnlistedServiceCarriesNoCallOrQuery(t *testing.T) {
	ctx, caller, callee := newPair(t)
	instances := callee.Config.Directory.ListInstances()
	directory, err := callkernel.NewDirectoryWithServices(callee.Config.Directory.ListServices(), instances...)
	require.NoError(t, err)
	services := directory.ListServices()
	callee.Config.Directory = directory
	startNode(caller)
	startNode(callee, func(k *callkernel.Kernel) {
		charge.HandleTx(k, applyCharge, callkernel.WithAllowedCallers("booking"))
		echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
	})
	completeCall(t, caller, charge, 1)
	_, err = echoText.Run(ctx, caller.Kernel, "key", "listed")
	require.NoError(t, err)

	require.NoError(t, directory.ReplaceWithServices(
		slices.DeleteFunc(slices.Clone(services), func(service callkernel.Service) bool { return service.Name == "booking" }),
		slices.DeleteFunc(slices.Clone(instances), func(instance callkernel.Instance) bool { return instance.Service == "booking" })...))
	id := kerneltest.Call(caller, charge, 2)
	queryCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = echoText.Run(queryCtx, caller.Kernel, "key", "unlisted")
	require.Error(t, err)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))

	require.NoError(t, directory.ReplaceWithServices(services, instances...))
	caller.WaitForState(id, callkernel.StateDone)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}
