package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func newPeersCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:               "peers [PEER...]",
		Short:             "Print each instance's links, with backlog and credit; default: to every peer",
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runQuery(printPeers),
	}
}

func printPeers(ctx context.Context, s *session, peerNames []string) error {
	replies := adminapi.Broadcast(s.selected, func(target adminapi.Target) ([]base.PeerStats, error) {
		stats, err := target.Inspector.GetStats(ctx)
		return slices.DeleteFunc(stats.Peers, func(peer base.PeerStats) bool {
			return len(peerNames) > 0 && !slices.Contains(peerNames, peer.Instance)
		}), err
	})
	return cmp.Or(s.printResult(replies, func(p *printer) {
		p.printRow("INSTANCE", "PEER", "LINK", "WITNESS", "ROUND TRIP", "BACKLOG", "BOUND", "RUNS", "CREDIT USED", "LAST ERROR")
		for _, reply := range replies {
			for _, peer := range reply.Result {
				p.printRow(reply.Instance, peer.Instance, describeLink(peer), peer.Witness, formatDuration(peer.RoundTrip), peer.BacklogCalls,
					peer.BoundCalls, peer.OpenRuns, fmt.Sprintf("%d/%d", peer.CreditCallsUsed, peer.CreditCalls), peer.LastError)
			}
		}
	}), s.reportFailures(adminapi.ListFailures(replies)))
}

func describeLink(peer base.PeerStats) string {
	switch {
	case peer.Retired:
		return "retired"
	case peer.Draining:
		return "draining"
	case peer.Connected:
		return "connected"
	case peer.LastError != "":
		return "unreachable"
	default:
		return "idle"
	}
}
