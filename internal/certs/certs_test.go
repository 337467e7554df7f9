package certs_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func getLeaf(t *testing.T, credentials *certs.Credentials) *x509.Certificate {
	t.Helper()
	config, err := credentials.NewServerConfig(tls.RequireAndVerifyClientCert).GetConfigForClient(nil)
	require.NoError(t, err)
	return config.Certificates[0].Leaf
}

func verifyServer(t *testing.T, config *tls.Config, server certstest.Files) error {
	t.Helper()
	return config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{getLeaf(t, server.LoadCredentials(t))}})
}

func TestIssuedFilesCarryIdentity(t *testing.T) {
	authority := certstest.NewAuthority(t)
	for _, expected := range []certs.Identity{
		{Role: certs.RoleInstance, Name: "Payments_1..eu-"},
		{Role: certs.RoleInstance, Name: strings.Repeat("x", base.MaxNameBytes)},
		{Role: certs.RoleInstance, Name: "operator"},
		{Role: certs.RoleOperator, Name: "alice"},
	} {
		files := certstest.IssueFiles(t, authority, expected.Role, expected.Name)
		require.Equal(t, expected, files.LoadCredentials(t).GetIdentity())
		info, err := os.Stat(files.KeyFile)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	_, err := authority.IssueKeyPair(certs.Identity{Role: certs.RoleInstance, Name: "../operator/alice"}, time.Hour)
	require.Equal(t, base.CodeInvalidArgument, base.GetCode(err))
}

func TestLoadAuthority(t *testing.T) {
	authority := certstest.NewAuthority(t)
	files := certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
	config := files.LoadCredentials(t).NewClientConfig("b")
	_, err := certs.LoadAuthority(files.CertFile, files.KeyFile)
	require.ErrorContains(t, err, "is not a certificate authority")

	require.NoError(t, authority.WriteFiles(files.CertFile, files.KeyFile))
	loaded, err := certs.LoadAuthority(files.CertFile, files.KeyFile)
	require.NoError(t, err)
	require.NoError(t, verifyServer(t, config, certstest.IssueFiles(t, loaded, certs.RoleInstance, "b")))
}

func TestDerivedAuthoritiesTrustOnlyTheSameSecret(t *testing.T) {
	issueFiles := func(secret string) certstest.Files {
		authority, err := certs.DeriveAuthority([]byte(secret), time.Hour)
		require.NoError(t, err)
		return certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
	}
	config := issueFiles("first").LoadCredentials(t).NewClientConfig("a")
	require.NoError(t, verifyServer(t, config, issueFiles("first")))
	require.ErrorContains(t, verifyServer(t, config, issueFiles("second")), "unknown authority")
}

func TestLoadCredentialsAcceptsByteOrderMarkAndUTF16(t *testing.T) {
	for name, encode := range map[string]func(text string) string{
		"byte_order_mark": func(text string) string { return "\ufeff" + text },
		"utf16":           func(text string) string { return "\xfe\xff\x00" + strings.Join(strings.Split(text, ""), "\x00") },
	} {
		files := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a")
		for _, path := range []string{files.CAFile, files.CertFile, files.KeyFile} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, []byte(encode(string(content))), 0o600))
			_, err = certs.LoadCredentials(files.CAFile, files.CertFile, files.KeyFile)
			require.NoError(t, err, "%s in %s", name, path)
		}
	}
}

func TestLoadCredentialsRefusesInvalidFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a")
		other := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a")
		for expected, paths := range map[string][3]string{
			"unknown authority":          {other.CAFile, own.CertFile, own.KeyFile},
			"private key does not match": {own.CAFile, own.CertFile, other.KeyFile},
			"is not a certificate":       {own.KeyFile, own.CertFile, own.KeyFile},
			"no such file":               {own.CAFile, own.CertFile, ""},
		} {
			_, err := certs.LoadCredentials(paths[0], paths[1], paths[2])
			require.ErrorContains(t, err, expected)
		}
		time.Sleep(2 * time.Hour)
		_, err := certs.LoadCredentials(own.CAFile, own.CertFile, own.KeyFile)
		require.ErrorContains(t, err, "expired")
	})
}

func TestClientAcceptsOnlyTheNamedInstance(t *testing.T) {
	authority := certstest.NewAuthority(t)
	credentials := certstest.IssueFiles(t, authority, certs.RoleOperator, "alice").LoadCredentials(t)
	instance := certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
	require.NoError(t, verifyServer(t, credentials.NewClientConfig("a"), instance))
	require.NoError(t, verifyServer(t, credentials.NewClientConfig(""), instance))
	require.ErrorContains(t, verifyServer(t, credentials.NewClientConfig("A"), instance), `names instance "a"; expected instance "A"`)
	require.Error(t, verifyServer(t, credentials.NewClientConfig(""), certstest.IssueFiles(t, authority, certs.RoleOperator, "a")))
}

func TestUnverifiedClientHasNoIdentity(t *testing.T) {
	leaf := getLeaf(t, certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleOperator, "alice").LoadCredentials(t))
	for _, state := range []*tls.ConnectionState{nil, {PeerCertificates: []*x509.Certificate{leaf}}} {
		_, err := certs.GetClientIdentity(state)
		require.ErrorContains(t, err, "no verified certificate")
	}
}

func TestClientLosesIdentityWhenItsCertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf := getLeaf(t, certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleOperator, "alice").LoadCredentials(t))
		state := &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf}}}
		_, err := certs.GetClientIdentity(state)
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		_, err = certs.GetClientIdentity(state)
		require.ErrorContains(t, err, "expired at")
	})
}

// The clock of synctest does not advance during I/O, so no read of the files times out.
func TestCertificateRotation(t *testing.T) { synctest.Test(t, testCertificateRotation) }

func testCertificateRotation(t *testing.T) {
	authority := certstest.NewAuthority(t)
	files := certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
	credentials := files.LoadCredentials(t)
	oldLeaf := getLeaf(t, credentials)
	next := certstest.IssueFiles(t, authority, certs.RoleInstance, "a")
	newLeaf := getLeaf(t, next.LoadCredentials(t))

	require.NoError(t, os.Rename(next.KeyFile, files.KeyFile))
	require.Same(t, oldLeaf, getLeaf(t, credentials))
	require.ErrorContains(t, credentials.GetReloadError(), "private key does not match")

	require.NoError(t, os.Rename(next.CertFile, files.CertFile))
	require.Equal(t, newLeaf.Raw, getLeaf(t, credentials).Raw)
	require.NoError(t, credentials.GetReloadError())

	other := certstest.IssueFiles(t, authority, certs.RoleInstance, "b")
	require.NoError(t, os.Rename(other.KeyFile, files.KeyFile))
	require.NoError(t, os.Rename(other.CertFile, files.CertFile))
	require.Equal(t, newLeaf.Raw, getLeaf(t, credentials).Raw)
	require.ErrorContains(t, credentials.GetReloadError(), `names instance "b"`)
}

func TestAuthorityRotation(t *testing.T) { synctest.Test(t, testAuthorityRotation) }

func testAuthorityRotation(t *testing.T) {
	oldAuthority, newAuthority := certstest.NewAuthority(t), certstest.NewAuthority(t)
	files := certstest.IssueFiles(t, oldAuthority, certs.RoleInstance, "a")
	config := files.LoadCredentials(t).NewClientConfig("b")
	server := certstest.IssueFiles(t, newAuthority, certs.RoleInstance, "b")
	verifyWithBundle := func(bundle []byte) error {
		require.NoError(t, os.WriteFile(files.CAFile, bundle, 0o600))
		return verifyServer(t, config, server)
	}
	bundle := slices.Concat(oldAuthority.CertPEM, newAuthority.CertPEM)
	require.NoError(t, verifyWithBundle(bundle))
	require.NoError(t, verifyWithBundle(bundle[:len(bundle)-100]), "a half-written bundle must keep the last good one")
	require.ErrorContains(t, verifyWithBundle(oldAuthority.CertPEM), "unknown authority")
}

// Opening a named pipe blocks until it has a writer, as any file does on a stalled disk.
func TestHandshakesContinueWhileFilesAreStalled(t *testing.T) {
	files := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleInstance, "a")
	credentials := files.LoadCredentials(t)
	expected := getLeaf(t, credentials)
	require.NoError(t, os.Remove(files.CAFile))
	require.NoError(t, syscall.Mkfifo(files.CAFile, 0o600))
	for range 1000 {
		require.Same(t, expected, getLeaf(t, credentials))
	}
	require.NoError(t, credentials.GetReloadError())

	require.NoError(t, os.WriteFile(files.CAFile, []byte("truncated"), 0o600))
	require.Eventually(t, func() bool { return credentials.GetReloadError() != nil }, time.Minute, time.Millisecond)
}
