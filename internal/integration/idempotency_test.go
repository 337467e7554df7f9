package integration_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

type firstShipment struct {
	Customer string
	Coupon   string
	Pallets  []struct{ Weight int }
	Limits   map[string]int
}

// extendedShipment has added fields at two levels, and another order.
type extendedShipment struct {
	Due     time.Time
	Pallets []struct {
		Weight   int
		Priority *int
	}
	Limits   map[string]int
	Coupon   string
	Customer string
}

type renamedShipment struct {
	Account string `callkernel:"formerly=Customer"`
	Pallets []struct{ Weight int }
	Limits  map[string]int
	_       struct{} `callkernel:"removed=Coupon"`
}

func newExtendedShipment(customer string) (shipment extendedShipment) {
	shipment.Customer = customer
	shipment.Pallets = append(shipment.Pallets, struct {
		Weight   int
		Priority *int
	}{Weight: 7})
	return shipment
}

func declareShip[T any]() *callkernel.Method[T, int] {
	return callkernel.NewMethod[T, int]("shipping", "ship", callkernel.WithOptionalRoutingKey())
}

func TestCallComparesValuesUnderIdempotencyKey(t *testing.T) {
	t.Parallel()
	node := kerneltest.NewCluster(t, "booking-1", "shipping-1").Nodes[0]
	node.Start()
	for _, customer := range []string{"small", strings.Repeat("large", 100_000)} {
		key, pallets := callkernel.WithIdempotencyKey(customer[:5]), []struct{ Weight int }{{7}}
		first := kerneltest.Call(node, declareShip[firstShipment](), firstShipment{Customer: customer, Pallets: pallets}, key)
		node.Restart()
		require.Equal(t, first, kerneltest.Call(node, declareShip[extendedShipment](), newExtendedShipment(customer), key))
		require.Equal(t, first, kerneltest.Call(node, declareShip[renamedShipment](), renamedShipment{Account: customer, Pallets: pallets}, key))

		for _, change := range []func(*extendedShipment){
			func(shipment *extendedShipment) { shipment.Due = time.Unix(1, 0).UTC() },
			func(shipment *extendedShipment) { shipment.Pallets[0].Priority = new(0) },
			func(shipment *extendedShipment) { shipment.Limits = map[string]int{"daily": 0} },
		} {
			changed := newExtendedShipment(customer)
			change(&changed)
			_, err := kerneltest.TryCall(node, declareShip[extendedShipment](), changed, key)
			require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
		}
		_, err := kerneltest.TryCall(node, declareShip[extendedShipment](), newExtendedShipment(customer), key, callkernel.WithRoutingKey("other"))
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	}
}

func TestSubmitComparesValuesUnderIdempotencyKey(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	defer cancel()
	var entries []callkernel.Instance
	for _, name := range []string{"shipping-1", "shipping-2", "shipping-3"} {
		entries = append(entries, callkernel.Instance{Name: name, Service: "shipping", Address: kerneltest.ReserveAddress(t)})
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "shipping", Instances: 1}}, entries...)
	require.NoError(t, err)
	var nodes []*callkernel.Node
	for _, entry := range entries {
		node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Logger: slog.New(slog.DiscardHandler),
			Setup: func(context.Context, *callkernel.Kernel) error { return nil },
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = node.Shutdown(t.Context()) }) // The context has ended, so the node does not wait for the others.
		nodes = append(nodes, node)
	}
	firstValue := firstShipment{Customer: "a", Pallets: []struct{ Weight int }{{7}}}
	first, err := declareShip[firstShipment]().Submit(ctx, nodes[0], "key", firstValue, callkernel.WithDelay(time.Hour))
	require.NoError(t, err)
	require.NoError(t, callkernel.NewSignal[firstShipment]("amend").Submit(ctx, nodes[0], first, "key", firstValue))
	for _, node := range nodes {
		id, err := declareShip[extendedShipment]().Submit(ctx, node, "key", newExtendedShipment("a"))
		require.NoError(t, err)
		require.Equal(t, first, id)
		_, err = declareShip[extendedShipment]().Submit(ctx, node, "key", newExtendedShipment("b"))
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)

		amend := callkernel.NewSignal[extendedShipment]("amend")
		require.NoError(t, amend.Submit(ctx, node, first, "key", newExtendedShipment("a")))
		require.ErrorIs(t, amend.Submit(ctx, node, first, "key", newExtendedShipment("b")), callkernel.ErrIdempotencyConflict)
	}
}
