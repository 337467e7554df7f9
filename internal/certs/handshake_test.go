package certs_test

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

// runHandshake connects credentials to themselves, and returns the chain that each end has verified.
func runHandshake(t *testing.T, credentials *certs.Credentials) []*certs.PeerChain {
	t.Helper()
	clientPipe, serverPipe := net.Pipe()
	defer clientPipe.Close()
	outbound, inbound := credentials.NewHandshake(time.Now()), credentials.NewHandshake(time.Now())
	client, server := tls.Client(clientPipe, outbound.NewClientConfig("a", "")), tls.Server(serverPipe, inbound.NewServerConfig())
	var group errgroup.Group
	group.Go(client.Handshake)
	group.Go(server.Handshake)
	require.NoError(t, group.Wait())
	return []*certs.PeerChain{outbound.GetPeerChain(client, true), inbound.GetPeerChain(server, false)}
}

func TestHandshakeChainIsVerifiedAgainOnlyAfterRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := certstest.NewAuthority(t)
		files := certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
		credentials := files.LoadCredentials(t)
		untrusted := getLeaf(t, certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a").LoadCredentials(t))
		chains := runHandshake(t, credentials)
		for _, chain := range chains {
			chain.Certificates = []*x509.Certificate{untrusted} // Any further verification fails.
			require.NoError(t, credentials.VerifyPeer(chain))
		}

		renewed, err := authority.IssueKeyPair(credentials.GetIdentity(), time.Hour)
		require.NoError(t, err)
		require.NoError(t, renewed.WriteFiles(files.CertFile, files.KeyFile))
		credentials.ReloadFiles()
		for _, chain := range chains {
			require.ErrorContains(t, credentials.VerifyPeer(chain), "unknown authority")
		}
	})
}

func TestHandshakesShareOnlyReadsAfterTheirStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a")
		credentials := files.LoadCredentials(t)
		queued := credentials.NewHandshake(time.Now())
		time.Sleep(time.Millisecond)
		credentials.ReloadFiles()
		require.NoError(t, certstest.NewAuthority(t).WriteCertFile(files.CAFile))

		_, err := queued.NewServerConfig().GetConfigForClient(nil)
		require.NoError(t, err)
		require.NoError(t, credentials.GetReloadError())
		runHandshake(t, credentials)
		require.ErrorContains(t, credentials.GetReloadError(), "unknown authority")
	})
}
