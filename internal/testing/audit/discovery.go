package main

import (
	"net"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
)

// startDiscovery gives each node its own loopback address and the ports of the first, and serves the addresses
// of those that distributeDirectory has listed.
func (c *cluster) startDiscovery() error {
	pid := os.Getpid()
	_, port, _ := net.SplitHostPort(c.instances[0].Address)
	_, adminPort, _ := net.SplitHostPort(c.instances[0].AdminAddress)
	for index := range c.instances {
		host := netip.AddrFrom4([4]byte{127, byte(64 + index), byte(pid >> 8), byte(pid)}).String()
		c.instances[index].Address, c.instances[index].AdminAddress = net.JoinHostPort(host, port), net.JoinHostPort(host, adminPort)
	}
	c.discovered = new(atomic.Pointer[[]callkernel.Instance])
	c.discovered.Store(&c.instances)
	server, err := dnsserver.Start(func(string) (addresses []netip.Addr) {
		for _, entry := range *c.discovered.Load() {
			addresses = append(addresses, netip.MustParseAddrPort(entry.Address).Addr())
		}
		return addresses
	})
	if err == nil {
		c.resolverAddress = server.GetAddress() // The server ends with the process.
	}
	return err
}
