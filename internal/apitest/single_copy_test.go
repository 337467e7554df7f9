package apitest_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestServiceOfOneNodeNeedsReplicaCountOrDevelopment(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "booking", Replicas: 1}},
		callkernel.Instance{Name: "booking-1", Service: "booking", Address: kerneltest.ReserveAddress(t)},
		callkernel.Instance{Name: "payments-1", Service: "payments", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	openAndShutDown := func(instance string, isDevelopment bool) error {
		k, err := callkernel.Open(ctx, callkernel.Config{
			Instance: instance, Path: filepath.Join(t.TempDir(), "instance.db"), Directory: directory, Insecure: true, Development: isDevelopment,
		})
		if err != nil {
			return err
		}
		return k.Shutdown(ctx)
	}
	require.ErrorContains(t, openAndShutDown("payments-1", false), "{name: payments, replicas: 1}")
	_, err = callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: "payments-1", DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Setup: setUpCharges,
	})
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	require.ErrorContains(t, err, "{name: payments, replicas: 1}")
	require.NoError(t, openAndShutDown("booking-1", false), "another service's setting is not required")
	require.NoError(t, openAndShutDown("payments-1", true))
}
