// Package certstest creates certificate files for tests.
package certstest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
)

// Files names one set of credentials. It converts to callkernel.TLSConfig.
type Files struct {
	CAFile, CertFile, KeyFile string
}

// NewAuthority returns an authority that is valid for an hour.
func NewAuthority(tb testing.TB) *certs.Authority {
	tb.Helper()
	authority, err := certs.NewAuthority(time.Hour)
	require.NoError(tb, err)
	return authority
}

// IssueFiles writes credentials that are valid for an hour to a temporary directory.
func IssueFiles(tb testing.TB, authority *certs.Authority, role certs.Role, name string) Files {
	tb.Helper()
	directory := tb.TempDir()
	files := Files{filepath.Join(directory, "ca.pem"), filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")}
	pair, err := authority.IssueKeyPair(certs.Identity{Role: role, Name: name}, time.Hour)
	require.NoError(tb, err)
	require.NoError(tb, pair.WriteFiles(files.CertFile, files.KeyFile))
	require.NoError(tb, authority.WriteCertFile(files.CAFile))
	return files
}

// LoadCredentials loads the files.
func (f Files) LoadCredentials(tb testing.TB) *certs.Credentials {
	tb.Helper()
	credentials, err := certs.LoadCredentials(f.CAFile, f.CertFile, f.KeyFile)
	require.NoError(tb, err)
	return credentials
}
