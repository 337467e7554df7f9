package transport

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func TestRemovingAuthorityClosesOnlyItsConnections(t *testing.T) {
	t.Parallel()
	oldAuthority, newAuthority := certstest.NewAuthority(t), certstest.NewAuthority(t)
	startInstance := func(name string, issuer *certs.Authority) (*endpoint, certstest.Files) {
		files := certstest.IssueFiles(t, issuer, certs.RoleInstance, name)
		require.NoError(t, os.WriteFile(files.CAFile, slices.Concat(oldAuthority.CertPEM, newAuthority.CertPEM), 0o600))
		return newEndpointWithCredentials(t, name, files.LoadCredentials(t)), files
	}
	local, localFiles := startInstance("local", newAuthority)
	renewed, _ := startInstance("renewed", newAuthority)
	excluded, _ := startInstance("excluded", oldAuthority)
	outbound, _ := local.connectTo(t, renewed)
	_, inbound := renewed.connectTo(t, local)
	local.connectTo(t, excluded)
	excluded.connectTo(t, local)

	require.NoError(t, newAuthority.WriteCertFile(localFiles.CAFile))
	require.Regexp(t, `no longer valid.*excluded.*unknown authority`, receiveEvent(t, local.warnings))
	for range 2 {
		require.Error(t, receiveEvent(t, excluded.closeErrors))
	}
	outbound.Send([]byte("outbound"))
	require.Equal(t, "outbound", string(renewed.receiveFrame(t)))
	inbound.Send([]byte("inbound"))
	require.Equal(t, "inbound", string(renewed.receiveFrame(t)))
	require.NoError(t, local.Close())
	require.Empty(t, maps.Collect(local.tlsConnections.Range))
}
