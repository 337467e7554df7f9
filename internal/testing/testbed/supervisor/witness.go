package supervisor

import (
	"context"
	"net"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/witness"
)

// startWitness receives the confirmations of this host and its predecessors, in a run on several hosts.
func (s *supervisor) startWitness(ctx context.Context) error {
	if len(s.Hosts) < 2 {
		return nil
	}
	ring := witness.Ring{RunID: s.manifest.GetRunID(s.StartAt)}
	for _, entry := range s.Hosts {
		ring.Addresses = append(ring.Addresses, net.JoinHostPort(splitHost(entry)))
	}
	socket, err := witness.Listen(ctx, ring.Addresses[s.HostIndex])
	if err != nil {
		return err
	}
	if s.manifest.Witnesses = ring; s.ledger.Witnessed == nil {
		s.ledger.Witnessed = make(witness.Totals)
	}
	ctx, cancel := context.WithCancel(ctx)
	s.cleanups = append(s.cleanups, cancel)
	go witness.Serve(ctx, socket, ring, s.ledger.Witnessed, &s.mutex)
	return nil
}
