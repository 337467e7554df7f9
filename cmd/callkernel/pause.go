package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

// controlPollInterval separates the requests of a command that waits for attempts or hooks to end.
const controlPollInterval = 100 * time.Millisecond

type pauseFlags struct {
	request adminapi.PauseRequest
	wait    time.Duration
}

func newPauseCommand(c *cli) *cobra.Command {
	var flags pauseFlags
	command := &cobra.Command{
		Use:   "pause (SERVICE | SERVICE.METHOD)",
		Short: "Start no attempt of a method, or of any method of a service, until it is resumed",
		Long: `Start no attempt of a method, or of any method of a service, until it is resumed. Each instance stores the pause,
so it outlasts restarts and failovers. Calls wait, and can be cancelled or reach their deadline. A running attempt
continues until it returns, fails or waits. Hooks, timers and queries are not paused. The command can be repeated.

--wait exits with 6 if an attempt still runs. It does not cover a frozen or partitioned former leader, whose attempts
commit nothing but can reach an outside system. "callkernel retire" copies the pauses to a successor, and a restored
instance has those of its backup. "callkernel status" exits with 6 while an instance lacks a pause that another has.`,
		Example:           "  callkernel pause payments.charge --reason 'the provider is down'\n  callkernel pause payments --wait 1m",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeServiceName,
		RunE:              c.runChange(flags.pauseMethod),
	}
	command.Flags().StringVar(&flags.request.Method, "method", "", "pause `SERVICE.NAME`, like the argument")
	command.Flags().StringVar(&flags.request.Reason, "reason", "", "the `TEXT` that the status shows")
	command.Flags().BoolVar(&flags.request.Force, "force", false, "pause a method that has no handler yet")
	command.Flags().DurationVar(&flags.wait, "wait", 0, "wait up to this long until no earlier attempt is running")
	return command
}

func newResumeCommand(c *cli) *cobra.Command {
	var request adminapi.ResumeRequest
	command := &cobra.Command{
		Use:               "resume (SERVICE | SERVICE.METHOD)",
		Short:             "End the pause of a method or a service",
		Long:              "End the pause of a method or a service. Any other pause stays, and is listed. The command can be repeated.",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeServiceName,
		RunE:              c.runChange(func(ctx context.Context, s *session, args []string) error { return s.resumeMethod(ctx, request, args) }),
	}
	command.Flags().StringVar(&request.Method, "method", "", "resume `SERVICE.NAME`, like the argument")
	return command
}

// selectPausedService narrows the selection to the service that args, --method or --service names. method is empty for all of its methods.
func (s *session) selectPausedService(methodFlag string, args []string) (service, method string, _ error) {
	name := methodFlag
	switch {
	case len(args) > 0 && methodFlag != "":
		return "", "", newExitError(exitUsage, "pass either an argument or --method")
	case len(args) > 0:
		name = args[0]
	case methodFlag == "" && len(s.serviceNames) == 1:
		name = s.serviceNames[0]
	case methodFlag == "":
		return "", "", newExitError(exitUsage, "name one service, or one method as SERVICE.NAME")
	}
	if s.address != "" && s.instanceNames == nil {
		return "", "", newExitError(exitUsage, "--address reaches only the instances of one node; pass --directory for the whole service, or --instance")
	}
	name = strings.TrimSuffix(strings.TrimSpace(name), ".*")
	var services []string
	for _, target := range s.selected {
		services = append(services, target.Service)
		if (target.Service == name || adminapi.IsMethodOfService(name, target.Service)) && len(target.Service) > len(service) {
			service = target.Service
		}
	}
	if slices.Sort(services); service == "" {
		return "", "", newExitError(exitUsage, "%q is neither a selected service nor SERVICE.NAME; the services are: %s",
			name, strings.Join(slices.Compact(services), ", "))
	}
	s.selected = slices.DeleteFunc(slices.Clone(s.selected), func(target adminapi.Target) bool { return target.Service != service })
	if name != service {
		method = name
	}
	return service, method, nil
}

func (f *pauseFlags) pauseMethod(ctx context.Context, s *session, args []string) error {
	service, method, err := s.selectPausedService(f.request.Method, args)
	if err != nil {
		return err
	}
	f.request.Method = method
	var replies []adminapi.Reply[base.Pause]
	var pauses adminapi.PauseList
	s.runWithProgress("Pausing", func(operation servicewide.Operation) { replies = operation.Pause(ctx, f.request) })
	failures := adminapi.ListFailures(replies)
	if f.wait > 0 && len(failures) == 0 {
		s.waitForPausedAttempts(ctx, replies, f.wait)
	}
	for _, reply := range replies {
		if reply.Error == nil {
			pauses.Add(service, reply.Instance, reply.Result)
		}
	}
	err = cmp.Or(s.printResult(replies, func(p *printer) { printPauses(p, pauses, s.known) }), s.reportGroupedFailures(ctx, failures,
		fmt.Sprintf("%s is not known to be paused on %d of %d instances; the command can be repeated",
			cmp.Or(method, service), len(failures), len(replies))))
	if err == nil && f.wait > 0 && pauses[0].RunningAttempts > 0 {
		return newExitError(exitUnhealthy, "the pause is stored, but attempts are still running after --wait %s: %d", f.wait, pauses[0].RunningAttempts)
	}
	return err
}

// waitForPausedAttempts updates replies until none has a running attempt. It only reads, so it does not undo a concurrent resume.
func (s *session) waitForPausedAttempts(ctx context.Context, replies []adminapi.Reply[base.Pause], wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for index := range replies {
		pause := &replies[index].Result
		target, _ := s.selected.GetTarget(replies[index].Instance)
		for isFirst := true; pause.RunningAttempts > 0 && (isFirst || sleepContext(ctx, controlPollInterval)); isFirst = false {
			stats, _ := target.Inspector.GetStats(context.WithoutCancel(ctx)) // After an error, the count stays.
			if index := slices.IndexFunc(stats.Pauses, func(current base.Pause) bool { return current.Method == pause.Method }); index >= 0 {
				*pause = stats.Pauses[index]
			}
		}
	}
}

// sleepContext reports whether duration has passed before the end of ctx.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (s *session) resumeMethod(ctx context.Context, request adminapi.ResumeRequest, args []string) error {
	service, method, err := s.selectPausedService(request.Method, args)
	if err != nil {
		return err
	}
	request.Method = method
	var replies []adminapi.Reply[adminapi.ResumeResult]
	s.runWithProgress("Resuming", func(operation servicewide.Operation) { replies = operation.Resume(ctx, request) })
	name, failures, resumedCount := cmp.Or(method, service), adminapi.ListFailures(replies), 0
	var remaining adminapi.PauseList
	for _, reply := range replies {
		if remaining.Add(service, reply.Instance, reply.Result.RemainingPauses...); reply.Result.WasPaused {
			resumedCount++
		}
	}
	return cmp.Or(s.printResult(replies, func(p *printer) {
		switch {
		case resumedCount > 0:
			p.printLine("Resumed %s on %d of %d instances.", name, resumedCount, len(replies))
		case len(failures) == 0:
			p.printLine("No instance had a pause of %s.", name)
		}
		printPauses(p, remaining, s.known)
	}), s.reportGroupedFailures(ctx, failures, fmt.Sprintf("%s may still be paused on %d of %d instances", name, len(failures), len(replies))))
}

// printPauses compares each pause with the instances that fleet has of its service.
func printPauses(p *printer, pauses adminapi.PauseList, fleet adminapi.Fleet) {
	for _, pause := range pauses {
		instanceCount := 0
		for _, target := range fleet {
			if target.Service == pause.Service {
				instanceCount++
			}
		}
		p.printLine("%s is paused on %d of %d instances %s", cmp.Or(pause.GetName(), "Every method"), len(pause.Instances), instanceCount,
			pause.DescribeOrigin())
		if pause.RunningAttempts > 0 {
			p.printLine("  Attempts that are still running: %d", pause.RunningAttempts)
		}
	}
}

// findPauses returns the pauses of those instances of service that isIncluded accepts, and that answer.
func (s *session) findPauses(ctx context.Context, service string, isIncluded func(instance string) bool) (pauses adminapi.PauseList) {
	fleet := slices.DeleteFunc(slices.Clone(s.known), func(target adminapi.Target) bool { return target.Service != service || !isIncluded(target.Name) })
	for _, reply := range adminapi.Broadcast(fleet, func(target adminapi.Target) (base.Stats, error) { return target.Inspector.GetStats(ctx) }) {
		pauses.Add(service, reply.Instance, reply.Result.Pauses...)
	}
	return pauses
}

// checkNoPauseIsEvaded refuses to add an instance to a service with a pause, since it would take the calls that wait. It runs only
// once it has the new lock, so the command cannot pause it.
func (s *session) checkNoPauseIsEvaded(ctx context.Context, snapshot *directory.Snapshot, service string, previous *directory.Lock) error {
	if previous == nil {
		return nil
	}
	names := snapshot.WithLocks(directory.Locks{service: {Lock: previous}}).ListServiceNames(service)
	if added := slices.DeleteFunc(slices.Clone(names), previous.HasInstance); len(added) > 0 {
		for _, pause := range s.findPauses(ctx, service, previous.HasInstance) {
			return fmt.Errorf(`%[1]s is paused, and the new instance %[2]s would run its calls. Add it after "callkernel resume %[1]s"`,
				pause.GetName(), added[0])
		}
	}
	return nil
}

// copyPauses gives successor the pauses of the other instances of its service, also those that began after its creation was requested.
// It only prints a failure, since the successor exists in any case, and "callkernel status" reports that it lacks a pause.
func (s *session) copyPauses(ctx context.Context, successor adminapi.Target) {
	operation := servicewide.Operation{Instances: adminapi.Fleet{successor}, RetryTimeout: s.timeout, Progress: &servicewide.Progress{}}
	for _, pause := range s.findPauses(ctx, successor.Service, func(instance string) bool { return instance != successor.Name }) {
		if reply := operation.Pause(ctx, adminapi.PauseRequest{Method: pause.Method, Reason: pause.Reason, Force: true})[0]; reply.Error == nil {
			s.printNotice("Instance %s has the pause of %s.", successor.Name, pause.GetName())
		} else {
			s.printNotice(`Instance %s lacks the pause of %[2]s; run "callkernel pause %[2]s": %v`, successor.Name, pause.GetName(), reply.Error)
		}
	}
}
