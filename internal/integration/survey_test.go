package integration_test

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestNodeThatHasOpenedNoInstanceDeniesNoService(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.publishNodes(0, 1, 2)
	require.NoError(t, s.directory.ReplaceWithServices(append(s.directory.ListServices(), callkernel.Service{Name: "shop", Instances: 1}),
		append(s.directory.ListInstances(), callkernel.Instance{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)})...))
	openEmptyShop := func() *callkernel.Node {
		config := s.configs[0]
		config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", t.TempDir()
		config.Setup = func(context.Context, *callkernel.Kernel) error { return nil }
		shop, err := callkernel.OpenNode(s.ctx, config)
		require.NoError(t, err)
		return shop
	}
	s.startNodes(0, 1, 2)
	shop := openEmptyShop()
	for amount := range 16 { // The calls reach every instance.
		_, err := recordEntry.SubmitAndWait(s.ctx, shop, strconv.Itoa(amount), amount, callkernel.WithRoutingKey(strconv.Itoa(amount)))
		require.NoError(t, err)
	}
	require.NoError(t, shop.Shutdown(s.ctx))
	s.abortNodes(0, 1, 2)

	s.startNodes(0)
	shop = openEmptyShop()
	defer func() { require.NoError(t, shop.Shutdown(s.ctx)) }()
	waitForProblem := func(text string) {
		s.waitUntil("shop-1 reports "+text, func() bool {
			require.Empty(t, shop.GetStats().Replicas)
			return strings.Contains(shop.GetStats().Problem, text)
		})
	}
	waitForProblem("whether it has run before: ledger")
	s.startNodes(1, 2)
	waitForProblem("has run before, as node ledger-")
}
