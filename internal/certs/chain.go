package certs

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// PeerChain is the certificate chain of an open connection. crypto/tls verifies it only in the
// handshake, so by itself a connection outlives an expiry and the removal of an authority.
type PeerChain struct {
	// Certificates is the leaf, whose key the peer has proved to hold, followed by its intermediates.
	Certificates []*x509.Certificate
	// IsServer says that the peer accepted the connection.
	IsServer bool

	// The latest verification holds until expiresAt, as long as verifiedSet is current.
	verifiedSet *credentialSet
	expiresAt   time.Time
}

// VerifyPeer fails unless a handshake would now accept chain. It does not read the files, and repeats
// the cryptography only after an expiry or a rotation. Calls with the same chain must be serialized.
func (c *Credentials) VerifyPeer(chain *PeerChain) error {
	set := c.getSet()
	if chain.verifiedSet == set && !time.Now().After(chain.expiresAt) {
		return nil
	}
	usage := x509.ExtKeyUsageClientAuth
	if chain.IsServer {
		usage = x509.ExtKeyUsageServerAuth
	}
	_, expiresAt, err := verifyChain(chain.Certificates, set.roots, usage)
	if err != nil {
		return fmt.Errorf("verify certificate %q: %w", chain.Certificates[0].Subject, err)
	}
	chain.verifiedSet, chain.expiresAt = set, expiresAt
	return nil
}

// verifyChain verifies a leaf certificate followed by its intermediates. It returns the holder, and
// the earliest expiry on the path to an authority.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) (Identity, time.Time, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return Identity{}, time.Time{}, err
	}
	identity, err := GetIdentity(chain[0])
	return identity, getEarliestExpiry(paths[0]), err
}

func getEarliestExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
