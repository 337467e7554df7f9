package certs_test

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func TestPeerIsValidUntilLeafOrAuthorityExpires(t *testing.T) {
	const leafValidity = time.Hour
	for _, authorityValidity := range []time.Duration{leafValidity / 2, 2 * leafValidity} {
		synctest.Test(t, func(t *testing.T) {
			authority, err := certs.NewAuthority(authorityValidity)
			require.NoError(t, err)
			credentials := certstest.IssueFiles(t, authority, certs.RoleInstance, "a").LoadCredentials(t)
			chains := runHandshake(t, credentials)
			chains = append(chains, &certs.PeerChain{Certificates: []*x509.Certificate{getLeaf(t, credentials)}})
			time.Sleep(min(leafValidity, authorityValidity))
			for _, chain := range chains {
				require.NoError(t, credentials.VerifyPeer(chain))
			}
			time.Sleep(time.Second)
			for _, chain := range chains {
				require.ErrorContains(t, credentials.VerifyPeer(chain), "expired")
			}
		})
	}
}
