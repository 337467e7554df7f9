package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type retireFlags struct {
	isDryRun, isConfirmed, removesName bool
	incarnation                        string
	wait                               time.Duration
}

func newRetireCommand(c *cli) *cobra.Command {
	var flags retireFlags
	command := &cobra.Command{
		Use:   "retire INSTANCE",
		Short: "Declare an instance's database lost for good, and create an empty successor",
		Long: `Tell every peer that an instance's database is lost for good. Calls that are bound to it become in doubt,
and that database is never accepted again. This cannot be undone.

If the nodes of its service run, the instance gets an empty database under the same name, with the same shards.
Otherwise start them and repeat the command. It also raises the instance's generation in the lock file.

It needs --directory and an answer from every node of the service. It is refused while the instance runs, a node has a
replica of it, or a peer is connected to it. Start a single copy with an empty disk first; a damaged file is kept as
FILE.unused. The successor gets the calls that were still in a backlog.
--remove needs the lock file and an answer from every other node of the service.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runChange(flags.retireInstance),
	}
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the calls that would become in doubt and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm the retirement")
	command.Flags().StringVar(&flags.incarnation, "incarnation", "", "the `ID` of the lost database; required if it has replaced an earlier one")
	command.Flags().BoolVar(&flags.removesName, "remove", false, "remove an instance without shards from its lock, instead of creating a successor")
	command.Flags().DurationVar(&flags.wait, "wait", time.Minute, "how long to wait for the successor")
	return command
}

func (f *retireFlags) retireInstance(ctx context.Context, s *session, args []string) error {
	name := args[0]
	if !f.isDryRun && !f.isConfirmed {
		return newExitError(exitUsage, "retiring %s cannot be undone; pass --dry-run to list the affected calls, or --yes", name)
	}
	if err := s.checkNotRunning(ctx, name); err != nil {
		return err
	}
	if err := s.checkNoReplica(ctx, name); err != nil {
		return err
	}
	lost, isListed := s.known.GetTarget(name)
	if f.removesName && lost.Directory != nil {
		if err := s.checkNameRemoval(ctx, lost); err != nil {
			return err
		}
	}
	s.selected = slices.DeleteFunc(slices.Clone(s.selected), func(target adminapi.Target) bool { return target.Name == name })
	if isOnlyInstance := isListed && len(s.known) == 1; len(s.selected) == 0 && !isOnlyInstance {
		return newExitError(exitUsage, "no peer of %s is selected", name)
	}
	knowledge, err := s.collectPeerKnowledge(ctx, name)
	if err != nil {
		return err
	}
	if err := f.checkIncarnation(name, knowledge); err != nil && f.isDryRun && f.incarnation == "" {
		s.printNotice("With --yes, the command fails: %v", err)
	} else if err != nil {
		return err
	}
	if s.address != "" && !f.isDryRun {
		return newExitError(exitUsage, "--address cannot show whether %s runs or has a replica, so its retirement needs --directory; "+
			"select a single peer with --instance", name)
	}
	replies := adminapi.Broadcast(s.selected, func(peer adminapi.Target) (adminapi.RetireResult, error) {
		return f.retireOnPeer(ctx, peer, name, knowledge.listUnknownIncarnations(peer.Name))
	})
	replies = slices.DeleteFunc(replies, func(reply adminapi.Reply[adminapi.RetireResult]) bool {
		return reply.Error != nil && knowledge.isRetired[reply.Instance]
	})
	failures := adminapi.ListFailures(replies)
	var successorErr error
	if !f.isDryRun && isListed && (len(failures) < len(replies) || len(replies) == 0) {
		successorErr = f.replaceInstance(ctx, s, lost, knowledge.listUnknownIncarnations(""))
	}
	return cmp.Or(s.printResult(replies, func(p *printer) {
		p.printRow("CALL IN DOUBT", "CALLER")
		for _, reply := range replies {
			for _, id := range reply.Result.InDoubt {
				p.printRow(id, reply.Instance)
			}
		}
		p.printLine("")
		if f.isDryRun {
			p.printLine("This was a dry run; nothing was retired.")
		} else {
			p.printLine("%s is retired on %d of %d peers. End each call in doubt with 'callkernel resolve'.", name, len(replies)-len(failures), len(replies))
		}
	}), s.reportFailures(failures), successorErr)
}

// checkIncarnation protects a successor that restarts while the command is repeated for its predecessor.
func (f *retireFlags) checkIncarnation(name string, knowledge peerKnowledge) error {
	switch {
	case len(knowledge.successors) > 0 && !slices.Contains(knowledge.successors, f.incarnation):
		return newExitError(exitFailure, "an earlier database of %s is retired already, and its successor informs the remaining peers; "+
			"if that is lost too, pass --incarnation %s", name, slices.Max(knowledge.successors))
	case f.incarnation != "" && !slices.Contains(slices.Collect(maps.Values(knowledge.incarnations)), f.incarnation):
		return newExitError(exitFailure, "no peer that answers knows %s by --incarnation %s", name, f.incarnation)
	}
	return nil
}

// checkNotRunning protects a live instance, or the replacement of a lost one. A peer checks only its
// own connection, which an idle peer does not have.
func (s *session) checkNotRunning(ctx context.Context, name string) error {
	target, ok := s.known.GetTarget(name)
	if !ok {
		return nil
	}
	switch summary, err := target.Inspector.GetSummary(ctx); {
	case err == nil && summary.Mode != base.ModeWaiting: // A kernel without a database waits.
		return newExitError(exitFailure, "instance %s is running, so it is not lost", name)
	case base.GetCode(err) == base.CodePermissionDenied:
		return err
	}
	return nil
}

// checkNoReplica protects an instance that only lacks a majority.
func (s *session) checkNoReplica(ctx context.Context, name string) error {
	// The nodes of a lost instance need not answer, or be listed.
	target, isListed := s.known.GetTarget(name)
	services := slices.DeleteFunc(slices.Clone(s.knownServices), func(service adminapi.Service) bool {
		return isListed && service.Name != target.Service
	})
	replicas := adminapi.GroupReplicas(new(adminapi.Monitor).ListNodes(ctx, services...))[name]
	if index := slices.IndexFunc(replicas, func(replica adminapi.Replica) bool { return replica.HasData }); index >= 0 {
		return newExitError(exitFailure, "node %s has a replica of instance %s, so that is not lost; continue from it with 'callkernel force' or "+
			"'callkernel recover', or stop the node and delete the replica", replicas[index].Node, name)
	}
	return nil
}

// peerKnowledge is what all other instances know of the one that is to be retired, and of each other.
type peerKnowledge struct {
	// incarnations has, by instance, the incarnation by which that knows the lost one.
	incarnations map[string]string
	// successors are those of the incarnations that have replaced a retired one, and are not retired.
	successors []string
	// isRetired is true for an instance that is retired on every peer that knows it. The command does not wait for it.
	isRetired map[string]bool
}

func (k peerKnowledge) listUnknownIncarnations(instance string) []string {
	all := slices.Compact(slices.Sorted(maps.Values(k.incarnations)))
	return slices.DeleteFunc(all, func(incarnation string) bool { return incarnation == k.incarnations[instance] })
}

// collectPeerKnowledge also protects a live instance whose admin API is down. It precedes every change,
// because one peer's retirement is enough to fence the instance.
func (s *session) collectPeerKnowledge(ctx context.Context, name string) (peerKnowledge, error) {
	knowledge := peerKnowledge{incarnations: map[string]string{}, isRetired: map[string]bool{}}
	peers := slices.DeleteFunc(slices.Clone(s.known), func(target adminapi.Target) bool { return target.Name == name })
	for _, reply := range adminapi.Broadcast(peers, func(peer adminapi.Target) (base.Stats, error) { return peer.Inspector.GetStats(ctx) }) {
		for _, link := range reply.Result.Peers {
			if link.Instance == name && link.Connected {
				return knowledge, newExitError(exitFailure, "%s is connected to instance %s, so that is not lost", reply.Instance, name)
			}
			if link.Incarnation == "" {
				continue
			}
			if link.Instance == name && link.IsSuccessor {
				knowledge.successors = append(knowledge.successors, link.Incarnation)
			}
			isRetired, isKnown := knowledge.isRetired[link.Instance]
			if knowledge.isRetired[link.Instance] = link.Retired && (isRetired || !isKnown); link.Instance == name {
				knowledge.incarnations[reply.Instance] = link.Incarnation
			}
		}
	}
	return knowledge, nil
}

func (f *retireFlags) retireOnPeer(ctx context.Context, peer adminapi.Target, name string, incarnations []string) (adminapi.RetireResult, error) {
	if !f.isDryRun {
		return peer.Controller.RetirePeer(ctx, adminapi.RetireRequest{Peer: name, Incarnations: incarnations})
	}
	result := adminapi.RetireResult{InDoubt: []base.CallID{}}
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
