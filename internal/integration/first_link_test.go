package integration_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The stale record is the address that a new caller dials first. Both deployments have one instance, so staging would run the calls.
func TestFirstLinkToAnotherDeploymentCarriesNoCall(t *testing.T) { testCallsWithStaleRecords(t, 1, 3) }

func TestMajorityOfStaleRecordsGetsNoCall(t *testing.T) { testCallsWithStaleRecords(t, 3, 1) }

// testCallsWithStaleRecords starts a caller whose DNS answer has staleCount addresses of staging, and currentCount of production.
func testCallsWithStaleRecords(t *testing.T, staleCount, currentCount int) {
	t.Parallel()
	settings := callkernel.Service{Instances: 1, Keyed: true, Replicas: 3, DNS: discoveredLedger.DNS}
	production := newLedgerService(t, 6, settings)
	staging := newLedgerServiceOnPort(t, 6, settings, production.port)
	indexes, addresses := map[string]int{}, []string{}
	for index := range 6 {
		address := net.JoinHostPort(getLedgerHost(index).String(), production.port)
		indexes[address], addresses = index, append(addresses, address)
	}
	var ranked []int
	for _, address := range directory.Rank("ledger.0", addresses) {
		ranked = append(ranked, indexes[address])
	}
	production.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	staging.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	staging.formService(ranked[:3]...)
	production.formService(ranked[3:]...)
	production.publishNodes(ranked[0], ranked[3], ranked[4], ranked[5])
	production.waitUntil("the stale record has arrived", func() bool {
		return strings.Contains(production.nodes[ranked[3]].GetStats().Problem, "belong to another deployment")
	})

	config := production.configs[0]
	config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", t.TempDir()
	config.Setup = func(context.Context, *callkernel.Kernel) error { return nil }
	var hosts []string
	for _, index := range slices.Concat(ranked[:staleCount], ranked[3:3+currentCount]) {
		hosts = append(hosts, getLedgerHost(index).String())
	}
	environment := base.Environment{LookupHost: func(context.Context, string) ([]string, error) { return slices.Clone(hosts), nil }}
	shop, err := callkernel.OpenNode(base.WithEnvironment(production.ctx, environment), config)
	require.NoError(t, err)
	defer func() { require.NoError(t, shop.Shutdown(production.ctx)) }()
	kerneltest.InitService(production.ctx, t, shop, production.directory, staging.directory)
	for amount := range 16 {
		id, err := recordEntry.Submit(production.ctx, shop, fmt.Sprint(amount), amount, callkernel.WithRoutingKey(fmt.Sprint(amount)))
		require.NoError(t, err)
		_, err = recordEntry.WaitAt(production.ctx, shop, id)
		require.NoError(t, err)
	}
	production.recordEntries(2)
}
