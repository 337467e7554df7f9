package supervisor

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
)

// dnsPortOffset separates the common ports of DNS services from the consecutive ports of other nodes on a host.
const dnsPortOffset = 1000

// nodeRecord is the A record of one node.
type nodeRecord struct {
	node    string
	address netip.Addr
}

// startDNSServer serves the nodes of each service that sets "dns", on a loopback address of this host. It returns
// the HOST:PORT of those services by name, and sets the manifest's addresses.
func (s *supervisor) startDNSServer(ctx context.Context, addresses map[string]string) (map[string]string, error) {
	dnsNames, records := make(map[string]string), make(map[string][]nodeRecord)
	delays := make(map[string]time.Duration)
	s.manifest.ListenAddresses = make(map[string]string)
	for index, service := range s.Plan.Services {
		if !service.DNS {
			continue
		}
		name, nodes := fmt.Sprintf("service-%d.testbed.test.", index), s.Plan.SelectNodes([]string{service.Name})
		port, err := s.chooseCommonPort(addresses[nodes[0]], index)
		if err != nil {
			return nil, err
		}
		if records[name], err = s.buildRecords(ctx, nodes, addresses); err != nil {
			return nil, fmt.Errorf("service %q: %w", service.Name, err)
		}
		dnsNames[service.Name], delays[name] = net.JoinHostPort(name, port), service.DNSDelay
		for _, record := range records[name] {
			s.manifest.ListenAddresses[record.node] = net.JoinHostPort(record.address.String(), port)
		}
	}
	if len(dnsNames) == 0 {
		return dnsNames, nil
	}
	server, err := dnsserver.Start(func(name string) (listed []netip.Addr) {
		unlisted := s.Plan.ListUnlistedNodes(s.getOffset() - delays[name])
		for _, record := range records[name] {
			if !slices.Contains(unlisted, record.node) {
				listed = append(listed, record.address)
			}
		}
		return listed
	})
	if err != nil {
		return nil, err
	}
	s.manifest.DNSAddress, s.cleanups = server.GetAddress(), append(s.cleanups, server.Close)
	return dnsNames, nil
}

// chooseCommonPort returns the port of all nodes of the service with serviceIndex, whose first node has firstAddress.
func (s *supervisor) chooseCommonPort(firstAddress string, serviceIndex int) (string, error) {
	_, port, err := net.SplitHostPort(firstAddress)
	if err != nil || len(s.Hosts) == 0 {
		return port, err // A reserved port is free on every loopback address.
	}
	number, err := strconv.Atoi(port)
	return strconv.Itoa(number + dnsPortOffset + serviceIndex), err
}

// buildRecords gives each of nodes an IP address of its own: one of 127.0.0.0/8, or that of its host.
func (s *supervisor) buildRecords(ctx context.Context, nodes []string, addresses map[string]string) (records []nodeRecord, err error) {
	address := netip.AddrFrom4([4]byte{127, 0, 1, 0})
	for _, node := range nodes {
		if address = address.Next(); len(s.Hosts) > 0 {
			host, _, _ := net.SplitHostPort(addresses[node]) // assignAddresses has joined it.
			resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
			if err != nil {
				return nil, err
			}
			address = resolved[0].Unmap()
		}
		if slices.ContainsFunc(records, func(record nodeRecord) bool { return record.address == address }) {
			return nil, fmt.Errorf(`with "dns", each of its %d nodes needs a host with an IP address of its own, but two have %s`, len(nodes), address)
		}
		records = append(records, nodeRecord{node, address})
	}
	return records, nil
}

// getOffset returns the time since the start of the load, which is negative before it.
func (s *supervisor) getOffset() time.Duration {
	select {
	case <-s.startFixed:
		return time.Since(s.StartAt)
	default:
		return -1
	}
}
