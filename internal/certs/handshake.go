package certs

import (
	"crypto/tls"
	"slices"
	"time"
)

// Handshake is the use of credentials by one connection between instances. It saves the work that a
// configuration for any number of connections has to repeat. It is not safe for concurrent use.
type Handshake struct {
	credentials *Credentials
	startTime   time.Time
	// set is the one against which the peer is verified.
	set *credentialSet
}

// NewHandshake prepares the handshake of a connection that was dialed or accepted at startTime.
func (c *Credentials) NewHandshake(startTime time.Time) *Handshake {
	return &Handshake{credentials: c, startTime: startTime}
}

// NewServerConfig is like [Credentials.NewServerConfig], and requires a client certificate.
func (h *Handshake) NewServerConfig() *tls.Config {
	return newServerConfig(tls.RequireAndVerifyClientCert, h.loadSet)
}

// NewClientConfig is like [Credentials.NewNodeClientConfig].
func (h *Handshake) NewClientConfig(node, service string) *tls.Config {
	return h.credentials.newClientConfig(node, service, h.loadSet)
}

// loadSet reads the files unless a read has begun since startTime, so a burst of connections shares one.
func (h *Handshake) loadSet() *credentialSet {
	if !h.credentials.hasReadSince(h.startTime) {
		h.credentials.ReloadFiles()
	}
	h.set = h.credentials.getSet()
	return h.set
}

// GetPeerChain returns the chain of conn's peer as already verified. conn must have completed its
// handshake with a configuration from h. isServer says that the peer accepted the connection.
func (h *Handshake) GetPeerChain(conn *tls.Conn, isServer bool) *PeerChain {
	certificates := conn.ConnectionState().PeerCertificates
	// The verified path is among these. If another certificate expires first, VerifyPeer finds the exact time.
	expiresAt := getEarliestExpiry(slices.Concat(certificates, h.set.authorities))
	return &PeerChain{Certificates: certificates, IsServer: isServer, verifiedSet: h.set, expiresAt: expiresAt}
}
