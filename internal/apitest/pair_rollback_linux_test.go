package apitest_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The nodes share one port, and only Linux has several loopback addresses by default.
func TestRolledBackPairWaitsForThirdAddressInDNS(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 1, Keyed: true})
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.4")}
	var addressCount atomic.Int32
	server, err := dnsserver.Start(func(string) []netip.Addr { return addresses[:addressCount.Load()] })
	require.NoError(t, err)
	t.Cleanup(server.Close)
	_, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	for index := range s.configs {
		config := &s.configs[index]
		config.Service, config.Resolver, config.Development = "payments", dnsserver.NewResolver(server.GetAddress()), false
		config.ListenAddress = net.JoinHostPort(addresses[index].String(), port)
	}
	s.checkPairRollback(s.configs[2].ListenAddress, func(nodeCount int) {
		addressCount.Store(int32(nodeCount))
		service := callkernel.Service{Name: "payments", Instances: 1, Keyed: true, DNS: "payments.test.:" + port, Replicas: nodeCount}
		require.NoError(t, s.configs[0].Directory.ReplaceWithServices([]callkernel.Service{service}))
	}, func() { kerneltest.InitService(s.ctx, t, s.nodes[0], s.configs[0].Directory) })
}
