package apitest_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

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

func TestWriteOfOtherProgramIsAdoptedAfterShutdownBesideView(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge)
	completeCall(t, node, charge, 1)
	hasSnapshot, viewErrors := make(chan struct{}), make(chan error)
	go func() {
		viewErrors <- node.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			err := tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(new(int))
			close(hasSnapshot)
			time.Sleep(time.Second)
			return err
		})
	}()
	receiveValue(t, hasSnapshot)
	node.Stop()
	require.NoError(t, receiveValue(t, viewErrors))
	execOutsideKernel(t, node, "UPDATE effects SET value = 2")
	node.Start()
	require.Equal(t, []int{2}, listEffects(t, node, "charge"))
}
