package transport

import (
	"fmt"
	"runtime"
	"time"
)

// verificationInterval bounds how long a connection outlives the validity of its peer's certificate.
// Polling also sees what a timer per certificate would miss: a changed CA file and a step of the clock.
const verificationInterval = 10 * time.Second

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
	for key := range n.tlsConnections.Range {
		c := key.(*connection)
		if err := n.Credentials.VerifyPeer(c.peerChain); err != nil {
			n.logWarning("closed a connection whose certificate is no longer valid", fmt.Errorf("instance %q: %w", c.peer, err))
			c.Close()
		}
		runtime.Gosched() // After a rotation, the signatures of hundreds of peers would stall the writer on one core.
	}
}

func (n *network) logReloadError() {
	if err := n.Credentials.GetReloadError(); err != nil {
		n.logWarning("cannot use the rotated TLS files; keeping the previous ones", err)
	}
}
