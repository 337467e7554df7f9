package dnsserver

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResolverGetsTheAddressesOfAName(t *testing.T) {
	records := map[string][]netip.Addr{"trucks.test.": {netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")}}
	server, err := Start(func(name string) []netip.Addr { return records[name] })
	require.NoError(t, err)
	defer server.Close()
	resolver := NewResolver(server.GetAddress())
	addresses, err := resolver.LookupHost(t.Context(), "trucks.test.")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"127.0.1.1", "127.0.1.2"}, addresses)
	_, err = resolver.LookupHost(t.Context(), "docks.test.")
	require.ErrorContains(t, err, "no such host")
}
