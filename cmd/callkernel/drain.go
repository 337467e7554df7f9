package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type drainFlags struct {
	request adminapi.DrainRequest
	wait    time.Duration
}

func newDrainCommand(c *cli) *cobra.Command {
	var flags drainFlags
	command := &cobra.Command{
		Use:   "drain INSTANCE...",
		Short: "Make instances refuse new calls, and remove them from their lock once nothing is open",
		Long: `Make instances refuse new calls, and wait until nothing is open. An instance keeps draining after
this command ends, across restarts too, until --undo. A restart or a deploy needs no drain.
Calls that its own open calls wait for are still accepted.

A complete drain removes the instance from the lock file of its service. That is final: the name cannot be used again.
An instance that owns shards or the schedules cannot be removed, except with its whole service.

The removal of an instance deletes its failed calls and the steps of its failed runs, so the drain is not complete while one can be re-driven.
It also deletes its idempotency keys, so the drain is refused while a repeated request can still need one.

To remove an instance of a service that does not set "instances":
 1. If fewer nodes than copies will remain, lower "replicas". Finish any upgrade, without KeepOldFormats.
 2. Stop the traffic that makes the instance create calls.
 3. Repeat this command until it exits with 0. It also waits for open parents whose compensations may call the
    instance.
 4. Delete the entry from the directory, distribute that with the lock, and stop the node. Its database keeps your
    rows.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runChange(flags.drainInstances),
	}
	command.Flags().BoolVar(&flags.request.Undo, "undo", false, "make the instances accept calls again")
	command.Flags().BoolVar(&flags.request.AbandonFailed, "abandon-failed", false, "complete the drain although failed calls can be re-driven")
	command.Flags().BoolVar(&flags.request.AbandonKeys, "abandon-keys", false, "drain although idempotency keys have not expired")
	command.Flags().BoolVar(&flags.request.AbandonService, "abandon-service", false,
		"drain for the removal of the whole service, with its shards, failed calls and keys; changes no lock")
	command.Flags().DurationVar(&flags.wait, "wait", time.Minute, "how long to wait for the drain to complete")
	return command
}

func (f *drainFlags) drainInstances(ctx context.Context, s *session, names []string) error {
	targets, err := f.selectTargets(s, names)
	if err != nil || len(targets) == 0 {
		return err
	}
	s.selected = targets
	replies := adminapi.Broadcast(targets, func(target adminapi.Target) (adminapi.DrainResult, error) { return f.drainInstance(ctx, target) })
	err = cmp.Or(s.printResult(replies, func(p *printer) {
		p.printRow("INSTANCE", "STATE", "REMAINING")
		for _, reply := range replies {
			p.printRow(reply.Instance, describeDrain(reply), reply.Result.Remaining)
		}
	}), f.recordRemovals(s, replies), s.reportFailures(adminapi.ListFailures(replies)))
	hasKeys := func(reply adminapi.Reply[adminapi.DrainResult]) bool { return reply.Result.HasKeys }
	if index := slices.IndexFunc(replies, hasKeys); err == nil && index >= 0 {
		return newExitError(exitUnhealthy, "removing %s would delete idempotency keys, so a repeated request would make a second call; "+
			"wait for IdempotencyKeyRetention (FailureRetention for a re-driven call), "+
			"or pass --abandon-keys", replies[index].Instance)
	}
	hasFailedCalls := func(reply adminapi.Reply[adminapi.DrainResult]) bool { return reply.Result.HasFailedCalls }
	if index := slices.IndexFunc(replies, hasFailedCalls); err == nil && index >= 0 {
		return newExitError(exitUnhealthy, "removing %s would delete failed calls that can be re-driven; "+
			"list them with 'callkernel redrive --instance %[1]s --method \"*\" --dry-run' and re-drive them, or pass --abandon-failed",
			replies[index].Instance)
	}
	isIncomplete := func(reply adminapi.Reply[adminapi.DrainResult]) bool { return !reply.Result.Drained }
	if err == nil && !f.request.Undo && slices.ContainsFunc(replies, isIncomplete) {
		return newExitError(exitUnhealthy, "the drain is not complete after --wait %s; run the command again, or pass --undo", f.wait)
	}
	return err
}

// selectTargets omits the instances that an earlier drain has removed.
func (f *drainFlags) selectTargets(s *session, names []string) (targets adminapi.Fleet, _ error) {
	for _, name := range names {
		if s.isRemoved(name) {
			if f.request.Undo {
				return nil, newExitError(exitFailure, "the drain of %s is complete and final; list a new name and run 'callkernel init'", name)
			}
			s.printNotice("Instance %s is removed already.", name)
			continue
		}
		target, err := s.getTarget(name)
		if err != nil {
			return nil, err
		}
		// An instance of release b445def9 would give its shards away instead of refusing.
		if snapshot := target.Directory; snapshot != nil && !f.request.Undo && !f.request.AbandonService {
			if err := snapshot.CheckRemovable(name); err != nil {
				return nil, err
			}
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (s *session) isRemoved(name string) bool {
	return len(s.known) > 0 && s.known[0].Directory != nil && s.known[0].Directory.IsRemoved(name)
}

// recordRemovals writes each drained instance to the lock file of its service.
func (f *drainFlags) recordRemovals(s *session, replies []adminapi.Reply[adminapi.DrainResult]) error {
	for _, reply := range replies {
		target, _ := s.selected.GetTarget(reply.Instance)
		if !reply.Result.Drained || f.request.AbandonService {
			continue
		}
		if target.Directory == nil {
			s.printNotice("Repeat the command with --directory to write the lock without %s.", target.Name)
			continue
		}
		hasLock := target.Directory.GetLock(target.Service) != nil
		if hasLock && reply.Result.Lock == "" && target.Directory.GetScheduleOwner(target.Service) != target.Name { // It runs b445def9.
			return base.NewEarlyRemovalError(target.Name)
		}
		if err := s.removeFromLock(target, reply.Result.Lock); err != nil {
			return err
		}
	}
	return nil
}

// drainInstance repeats the request, each of which waits briefly at the instance.
func (f *drainFlags) drainInstance(ctx context.Context, target adminapi.Target) (adminapi.DrainResult, error) {
	for deadline := time.Now().Add(f.wait); ; {
		result, err := target.Controller.Drain(ctx, f.request)
		if err != nil || f.request.Undo || result.Drained || result.HasFailedCalls || result.HasKeys || time.Now().After(deadline) {
			return result, err
		}
		// The next request would restart a drain that another operator has just undone.
		if summary, err := target.Inspector.GetSummary(ctx); err != nil || result.Draining && !summary.Draining {
			return adminapi.DrainResult{}, cmp.Or(err, errors.New("the drain was cancelled"))
		}
	}
}

func describeDrain(reply adminapi.Reply[adminapi.DrainResult]) string {
	switch {
	case reply.Error != nil:
		return "unknown"
	case reply.Result.Drained:
		return "drained"
	case reply.Result.Draining:
		return "draining"
	default:
		return "accepting calls"
	}
}
