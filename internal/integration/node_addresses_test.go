package integration_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A proxy gives each node a second address, as an AAAA record does.
func TestNodesWithTwoAddressesFormAndScale(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, discoveredLedger)
	var proxies sync.WaitGroup
	t.Cleanup(func() {
		s.abortNodes(0, 1, 2, 3)
		proxies.Wait()
	})
	for index, config := range s.configs {
		listener, err := new(net.ListenConfig).Listen(s.ctx, "tcp", net.JoinHostPort(getLedgerHost(100+index).String(), s.port))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		proxies.Go(func() { forwardConnections(s.ctx, &proxies, listener, config.ListenAddress) })
	}
	s.setDevelopment(false)
	s.publishNodes(0, 1, 2, 100, 101, 102)
	s.startNodes(0, 1, 2)
	s.initLedger(0)
	s.recordEntries(1)
	s.publishNodes(0, 1, 2, 3, 100, 101, 102, 103)
	s.startNodes(3)
	s.waitUntil("the new node runs its share", func() bool { return len(s.nodes[3].ListKernels()) == 1 })
	require.NoError(t, s.shutDownNodes(s.ctx, 0)[0])
	s.waitForCopies(3)
	s.recordEntries(2)
}

func forwardConnections(ctx context.Context, tasks *sync.WaitGroup, listener net.Listener, target string) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		if server, err := new(net.Dialer).DialContext(ctx, "tcp", target); err != nil {
			_ = client.Close()
		} else {
			tasks.Go(func() { copyAndClose(client, server) })
			tasks.Go(func() { copyAndClose(server, client) })
		}
	}
}
