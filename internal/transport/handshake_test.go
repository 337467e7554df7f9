package transport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func requireRefusal(t *testing.T, client, server *endpoint, expectedDialError, expectedWarning string) {
	t.Helper()
	client.Dial("server", server.address)
	require.ErrorContains(t, receiveEvent(t, client.dialErrors), expectedDialError)
	require.Contains(t, receiveEvent(t, server.warnings), expectedWarning)
	require.Empty(t, client.opened)
	require.Empty(t, server.opened)
}

func TestPeerNames(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, inbound := client.connectTo(t, server)
		require.True(t, outbound.IsOutbound())
		require.False(t, inbound.IsOutbound())
		require.Equal(t, "server", outbound.Peer())
		if server.Credentials != nil {
			require.Equal(t, "client", inbound.Peer())
		} else {
			require.Empty(t, inbound.Peer())
		}
		client.Dial("other", server.address)
		require.ErrorContains(t, receiveEvent(t, client.dialErrors), `instance "server"; expected instance "other"`)
	})
}

func TestNewRefusesAnotherIdentity(t *testing.T) {
	for role, name := range map[certs.Role]string{certs.RoleInstance: "b", certs.RoleOperator: "a"} {
		_, err := New(Options{Instance: "a", Credentials: certstest.IssueFiles(t, certstest.NewAuthority(t), role, name).LoadCredentials(t)})
		require.ErrorContains(t, err, `expected instance "a"`)
	}
}

func TestSecurityMismatchIsReportedOnBothSides(t *testing.T) {
	authority := certstest.NewAuthority(t)
	requireRefusal(t, newEndpoint(t, "client", nil), newEndpoint(t, "server", authority), errPeerRequiresTLS.Error(), errPeerInsecure.Error())
	requireRefusal(t, newEndpoint(t, "client", authority), newEndpoint(t, "server", nil), errPeerInsecure.Error(), errPeerRequiresTLS.Error())
}

func TestWrongCertificatesAreRefused(t *testing.T) {
	trusted, untrusted := certstest.NewAuthority(t), certstest.NewAuthority(t)
	newClient := func(files certstest.Files) *endpoint {
		client := newEndpoint(t, "client", nil)
		client.Credentials = files.LoadCredentials(t)
		return client
	}
	requireRefusal(t, newEndpoint(t, "client", trusted), newEndpoint(t, "server", untrusted), "unknown authority", "bad certificate")

	files := certstest.IssueFiles(t, untrusted, certs.RoleInstance, "client")
	require.NoError(t, os.WriteFile(files.CAFile, slices.Concat(trusted.CertPEM, untrusted.CertPEM), 0o600))
	requireRefusal(t, newClient(files), newEndpoint(t, "server", trusted), "unknown certificate authority", "unknown authority")

	files = certstest.IssueFiles(t, trusted, certs.RoleOperator, "client")
	requireRefusal(t, newClient(files), newEndpoint(t, "server", trusted), "bad certificate", "expected an instance")
}

func TestBrokenRotationWarnsAndKeepsConnecting(t *testing.T) {
	authority := certstest.NewAuthority(t)
	files := certstest.IssueFiles(t, authority, certs.RoleInstance, "client")
	client := newEndpoint(t, "client", nil)
	client.Credentials = files.LoadCredentials(t)
	require.NoError(t, os.Truncate(files.CertFile, 100))
	client.connectTo(t, newEndpoint(t, "server", authority))
	require.Contains(t, receiveEvent(t, client.warnings), "cannot use the rotated TLS files")
}

func TestOtherProtocolsAreReported(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		httpServer := httptest.NewServer(http.NotFoundHandler())
		defer httpServer.Close()
		client.handshakes.timeout = eventTimeout / 3
		client.Dial("server", httpServer.Listener.Addr().String())
		// The HTTP server sends nothing if the random ClientHello contains no line feed.
		require.Regexp(t, `not a callkernel instance: it sent "HTTP/|sent no data`, receiveEvent(t, client.dialErrors))

		for range 3 {
			_, _ = io.ReadAll(server.openRawSocket(t, "GET / HTTP/1.1\r\n\r\n"))
		}
		require.Contains(t, receiveEvent(t, server.warnings), "not a callkernel instance")
		require.NoError(t, server.Close())
		require.Empty(t, server.warnings, "repeated warnings are suppressed")
	})
}

func TestUnresponsiveServerTimesOutAndIsReset(t *testing.T) {
	unresponsiveServer := httptest.NewUnstartedServer(nil)
	defer unresponsiveServer.Close()
	client := newEndpoint(t, "client", certstest.NewAuthority(t))
	client.handshakes.timeout = 10 * time.Millisecond
	client.Dial("server", unresponsiveServer.Listener.Addr().String())
	require.ErrorIs(t, receiveEvent(t, client.dialErrors), os.ErrDeadlineExceeded)

	accepted, err := unresponsiveServer.Listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = io.ReadAll(accepted)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestAddressInUse(t *testing.T) {
	first := newEndpoint(t, "first", nil)
	second, err := New(Options{Instance: "second"})
	require.NoError(t, err)
	require.ErrorIs(t, second.Listen(first.address, first), syscall.EADDRINUSE)
	require.NoError(t, second.Close())
}

// Without eviction, these sockets would occupy all slots for three handshake timeouts.
func TestIdleSocketsDoNotLockOutPeers(t *testing.T) {
	authority := certstest.NewAuthority(t)
	client, server := newEndpoint(t, "client", authority), newEndpoint(t, "server", authority)
	for _, content := range []string{"", tlsRecordPrefix, ""} {
		for range maxInboundHandshakes {
			server.openRawSocket(t, content)
		}
	}
	_, inbound := client.connectTo(t, server)
	require.Equal(t, "client", inbound.Peer())
}
