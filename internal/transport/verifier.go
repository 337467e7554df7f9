package transport

import (
	"crypto/tls"
	"fmt"
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/certs"
)

// verificationInterval bounds how long a connection outlives the validity of its peer's certificate.
// Polling also sees what a timer per certificate would miss: a changed CA file and a step of the clock.
const verificationInterval = 10 * time.Second

// chainRegistry holds the peer certificates of the open connections.
type chainRegistry struct {
	mutex  sync.Mutex
	chains map[*connection]*certs.PeerChain
}

// addConnection ignores a connection without TLS.
func (r *chainRegistry) addConnection(c *connection) {
	endpoint, hasTLS := c.reader.(*tls.Conn)
	if !hasTLS {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.chains == nil {
		r.chains = map[*connection]*certs.PeerChain{}
	}
	r.chains[c] = &certs.PeerChain{Certificates: endpoint.ConnectionState().PeerCertificates, IsServer: c.isOutbound}
}

func (r *chainRegistry) removeConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.chains, c)
}

func (r *chainRegistry) copyChains() map[*connection]*certs.PeerChain {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.chains)
}

// monitorCertificates runs until Close.
func (n *network) monitorCertificates() {
	for {
		select {
		case <-n.lifetime.Done():
			return
		case <-time.After(verificationInterval):
			n.verifyConnections()
		}
	}
}

// verifyConnections closes the connections that a handshake would now refuse. The protocol dials
// again when it needs to, and a peer that has renewed its certificate then presents the new one.
func (n *network) verifyConnections() {
	n.Credentials.ReloadFiles()
	n.logReloadError()
	for c, chain := range n.peerChains.copyChains() {
		if err := n.Credentials.VerifyPeer(chain); err != nil {
			n.logWarning("closed a connection whose certificate is no longer valid", fmt.Errorf("instance %q: %w", c.peer, err))
			c.Close()
		}
		runtime.Gosched() // On one core, the signatures of hundreds of new peers would stall the writer.
	}
}

func (n *network) logReloadError() {
	if err := n.Credentials.GetReloadError(); err != nil {
		n.logWarning("cannot use the rotated TLS files; keeping the previous ones", err)
	}
}
