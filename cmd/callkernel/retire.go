package main

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type retireFlags struct{ isDryRun, isConfirmed, isReplaced bool }

func newRetireCommand(c *cli) *cobra.Command {
	var flags retireFlags
	command := &cobra.Command{
		Use:   "retire INSTANCE",
		Short: "Tell every peer that an instance's database is lost for good",
		Long: `Tell every peer that an instance's database is lost for good. Calls that are bound to it become in doubt,
that database is never accepted again, and a new one may take its name. This cannot be undone. Run the
command again until every peer has answered.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runChange(flags.retireInstance),
	}
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the calls that would become in doubt and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm the retirement")
	command.Flags().BoolVar(&flags.isReplaced, "replaced", false, "a new database already runs under the name; tell the peers that still know the old one")
	return command
}

func (f *retireFlags) retireInstance(ctx context.Context, s *session, args []string) error {
	name := args[0]
	if !f.isDryRun && !f.isConfirmed {
		return newExitError(exitUsage, "retiring %s cannot be undone; pass --dry-run to list the affected calls, or --yes", name)
	}
	replacement, err := f.findReplacement(ctx, s, name)
	if err != nil {
		return err
	}
	if s.selected = slices.DeleteFunc(s.selected, func(target adminapi.Target) bool { return target.Name == name }); len(s.selected) == 0 {
		return newExitError(exitUsage, "no peer of %s is selected", name)
	}
	replies := adminapi.Broadcast(s.selected, func(peer adminapi.Target) (adminapi.RetireResult, error) {
		return f.retireOnPeer(ctx, peer, name, replacement)
	})
	failures := adminapi.ListFailures(replies)
	return cmp.Or(s.printResult(replies, func(p *printer) {
		p.printRow("CALL IN DOUBT", "CALLER")
		for _, reply := range replies {
			for _, id := range reply.Result.InDoubt {
				p.printRow(id, reply.Instance)
			}
		}
		if p.printLine(""); f.isDryRun {
			p.printLine("This was a dry run; nothing was retired.")
		} else {
			p.printLine("%s is retired on %d of %d peers. End each call in doubt with 'callkernel resolve'.", name, len(replies)-len(failures), len(replies))
		}
	}), s.reportFailures(failures))
}

// findReplacement returns the incarnation that runs under name and must not be retired, or "".
func (f *retireFlags) findReplacement(ctx context.Context, s *session, name string) (incarnation string, err error) {
	var stats base.Stats
	if target, ok := s.known.GetTarget(name); ok {
		if stats, err = target.Inspector.GetStats(ctx); base.GetCode(err) == base.CodePermissionDenied {
			return "", err
		}
	}
	switch {
	case f.isReplaced && stats.Incarnation == "":
		return "", newExitError(exitUnreachable, "--replaced needs an answer from the admin API of %s", name)
	case !f.isReplaced && stats.Incarnation != "":
		return "", newExitError(exitFailure, "instance %s is running, so it is not lost; pass --replaced if it runs on a new database", name)
	}
	return stats.Incarnation, nil
}

func (f *retireFlags) retireOnPeer(ctx context.Context, peer adminapi.Target, name, replacement string) (adminapi.RetireResult, error) {
	result := adminapi.RetireResult{InDoubt: []base.CallID{}}
	if replacement != "" {
		stats, err := peer.Inspector.GetStats(ctx)
		if err != nil || slices.ContainsFunc(stats.Peers, func(link base.PeerStats) bool { return link.Incarnation == replacement }) {
			return result, err
		}
	}
	if !f.isDryRun {
		return peer.Controller.RetirePeer(ctx, adminapi.RetireRequest{Peer: name})
	}
	for calls, err := range peer.ScanPages(ctx, adminapi.Filter{Peer: name, States: []base.State{base.StatePending, base.StateRunning}}) {
		if err != nil {
			return result, err
		}
		for _, call := range calls {
			if call.Bound {
				result.InDoubt = append(result.InDoubt, call.CallID)
			}
		}
	}
	return result, nil
}
