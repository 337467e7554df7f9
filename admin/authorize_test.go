package admin_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// issueFilesTrustingBoth returns credentials from issuer whose CA file also lists other.
func issueFilesTrustingBoth(t *testing.T, issuer, other *certs.Authority, role certs.Role, name string) certstest.Files {
	files := certstest.IssueFiles(t, issuer, role, name)
	require.NoError(t, os.WriteFile(files.CAFile, slices.Concat(issuer.CertPEM, other.CertPEM), 0o600))
	return files
}

func startNodeWithTLS(t *testing.T, files certstest.Files) *kerneltest.Node {
	node := kerneltest.NewCluster(t, "web-1").Nodes[0]
	node.Config.Insecure, node.Config.TLS = false, new(callkernel.TLSConfig(files))
	node.Start()
	return node
}

// newStatsRequester returns a function that requests the statistics, on the same connection as long
// as that stays open, and returns the status code.
func newStatsRequester(t *testing.T, files certstest.Files, address string) func() int {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: files.LoadCredentials(t).NewClientConfig("web-1")}}
	t.Cleanup(client.CloseIdleConnections)
	return func() int {
		response, err := client.Get("https://" + address + "/api/v1/stats")
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, response.StatusCode == http.StatusForbidden, response.Close, "only a refusal closes the connection")
		return response.StatusCode
	}
}

func TestOpenConnectionLosesAccessWithItsAuthority(t *testing.T) {
	oldAuthority, newAuthority := certstest.NewAuthority(t), certstest.NewAuthority(t)
	files := issueFilesTrustingBoth(t, newAuthority, oldAuthority, certs.RoleInstance, "web-1")
	server, err := admin.Start(startNodeWithTLS(t, files).Kernel, admin.Options{ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	requestStats := newStatsRequester(t, issueFilesTrustingBoth(t, oldAuthority, newAuthority, certs.RoleOperator, "ada"), server.Address())
	require.Equal(t, http.StatusOK, requestStats())

	require.NoError(t, newAuthority.WriteCertFile(files.CAFile))
	kerneltest.WaitUntil(t, "the operator is refused", func() bool { return requestStats() == http.StatusForbidden })
}

func TestAuthorityOfServiceServerCannotIssueOperators(t *testing.T) {
	kernelAuthority, partnerAuthority := certstest.NewAuthority(t), certstest.NewAuthority(t)
	node := startNodeWithTLS(t, certstest.IssueFiles(t, kernelAuthority, certs.RoleInstance, "web-1"))
	server := httptest.NewUnstartedServer(newHandler(t, node, admin.Options{}))
	serverFiles := issueFilesTrustingBoth(t, kernelAuthority, partnerAuthority, certs.RoleInstance, "web-1")
	server.TLS = serverFiles.LoadCredentials(t).NewServerConfig(tls.RequireAndVerifyClientCert)
	server.StartTLS()
	defer server.Close()
	requestStatsAs := func(issuer, other *certs.Authority) int {
		return newStatsRequester(t, issueFilesTrustingBoth(t, issuer, other, certs.RoleOperator, "ada"), server.Listener.Addr().String())()
	}
	require.Equal(t, http.StatusOK, requestStatsAs(kernelAuthority, partnerAuthority))
	require.Equal(t, http.StatusForbidden, requestStatsAs(partnerAuthority, kernelAuthority))
}
