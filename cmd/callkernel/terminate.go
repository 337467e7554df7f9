package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

// maxConcurrentTerminations lets the terminations at one callee share commits.
const maxConcurrentTerminations = 64

type terminateFlags struct {
	reason                string
	isDryRun, isConfirmed bool
}

// termination is the result for one call.
type termination struct {
	CallID base.CallID `json:"call_id"`
	Method string      `json:"method"`
	adminapi.TerminateResult
	// Diagnosis says what stands. Consequences is set in a dry run.
	Diagnosis    string   `json:"diagnosis,omitzero"`
	Consequences []string `json:"consequences,omitzero"`
	// HasOpenWork says that a hook, a child or a compensation has not finished yet.
	HasOpenWork bool `json:"has_open_work,omitzero"`

	trace *adminapi.Trace
	err   error
}

func newTerminateCommand(c *cli) *cobra.Command {
	var flags terminateFlags
	command := &cobra.Command{
		Use:   "terminate (CALL_ID... | -) (--dry-run | --yes)",
		Short: "Fail runs that a cancel cannot stop, such as those past DisableCancel",
		Long: `Fail runs that a cancel cannot stop, such as those past DisableCancel. Each call fails with the code "terminated", and its
handler commits no effect. OnAbort and OnResult run, open children are cancelled, and done ones are compensated.
The command waits for that for half of --timeout, and prints what stands. It can be repeated.

The callee decides, so only it must be reachable. If the handler has committed first, the outcome is
"already_finished". A running step can still finish, and a child that is past DisableCancel needs its own termination.
A call without a run is refused, since "callkernel cancel" stops it, and so is a failed call with an open re-drive.`,
		Example: "  callkernel terminate 9f3c0a1b5d7e2f48-1207 --dry-run\n" +
			"  callkernel calls list --problem suspended --method payments.charge --ids | callkernel terminate - --yes --reason 'closed account'",
		Args: func(command *cobra.Command, args []string) error {
			if len(args) > 0 && !flags.isDryRun && !flags.isConfirmed {
				return errors.New("terminate needs --dry-run to print its consequences, or --yes to apply it")
			}
			return cobra.MinimumNArgs(1)(command, args)
		},
		RunE: c.runChange(flags.terminateRuns),
	}
	command.Flags().StringVar(&flags.reason, "reason", "", "the `TEXT` that the error of each call gets")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the consequences and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm the termination")
	return command
}

// terminateRuns finds every run before it changes any, so a mistyped id changes nothing.
func (f *terminateFlags) terminateRuns(ctx context.Context, s *session, args []string) error {
	ids, err := readCallIDs(args, s.stdin)
	if err != nil {
		return err
	}
	results := make([]termination, len(ids))
	for index, id := range ids {
		results[index].CallID = id
	}
	if err := visitTerminations(results, func(result *termination) error { return result.findRun(ctx, s) }); err != nil {
		return err
	}
	if !f.isDryRun {
		err = visitTerminations(results, func(result *termination) error { return result.terminateRun(ctx, s, f.reason) })
		waitCtx, cancel := context.WithTimeout(ctx, s.timeout/2)
		defer cancel()
		_ = visitTerminations(results, func(result *termination) error { return result.waitForHooks(ctx, waitCtx, s) })
		results = slices.DeleteFunc(results, func(result termination) bool { return result.Outcome == adminapi.TerminateDryRun })
	}
	return cmp.Or(s.printResult(results, func(p *printer) { f.printResults(p, results) }), err)
}

// visitTerminations calls visit concurrently, and joins the first errors.
func visitTerminations(results []termination, visit func(*termination) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentTerminations)
	for index := range results {
		group.Go(func() error {
			results[index].err = visit(&results[index])
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	var errs []error
	for _, result := range results {
		if result.err != nil && len(errs) < defaultListLimit {
			errs = append(errs, result.err)
		}
	}
	return errors.Join(errs...)
}

func (t *termination) findRun(ctx context.Context, s *session) (err error) {
	t.trace, err = s.known.TraceCall(ctx, s.selected, t.CallID, false)
	if err == nil && t.trace.Callee == nil && !t.trace.State.IsFinal() && !t.trace.IsCalleeUnknown() {
		// The run may have finished after the call was read. Once its result is acknowledged, only the caller's new record leads to it.
		t.trace, err = s.known.TraceCall(ctx, s.selected, t.CallID, false)
	}
	if err != nil {
		return err
	}
	call, run := t.trace.Caller, t.trace.Callee
	switch t.Method, t.Diagnosis = t.trace.Method, t.trace.Diagnosis; {
	case run != nil && !run.State.IsFinal():
		t.TerminateResult, t.Consequences = adminapi.TerminateResult{Outcome: adminapi.TerminateDryRun, State: run.State}, t.trace.Termination
	case call != nil && call.State.IsFinal():
		t.TerminateResult = adminapi.NewTerminateResult(call)
		return checkNoOpenRedrive(ctx, s, call)
	case run != nil && !run.Inconclusive:
		t.TerminateResult = adminapi.NewTerminateResult(run)
	case t.trace.IsCalleeUnknown():
		return newExitError(exitUnreachable, "the run of call %s was not found, and nothing was terminated: %s", t.CallID, t.trace.Note)
	case call == nil || call.State == base.StateInDoubt:
		return newExitError(exitFailure, `call %s has no open run, and nothing was terminated; "callkernel resolve" ends a call that is in doubt`, t.CallID)
	default:
		return newExitError(exitFailure, `call %[1]s has no run yet, and nothing was terminated; "callkernel cancel %[1]s" stops it`, t.CallID)
	}
	return nil
}

// checkNoOpenRedrive refuses to report the end of call while a re-drive continues its work.
func checkNoOpenRedrive(ctx context.Context, s *session, call *adminapi.Record) error {
	caller, _ := s.known.GetTarget(call.Instance)
	for redrive, err := range caller.ScanRedrives(ctx, *call) {
		if err != nil {
			return newExitError(getExitCode(err), "call %s was re-driven, and nothing was terminated: %w", call.CallID, err)
		}
		if !redrive.State.IsFinal() {
			return newExitError(exitFailure, `call %s has the open re-drive %s, and nothing was terminated; "callkernel terminate %[2]s" ends that`,
				call.CallID, redrive.CallID)
		}
	}
	return nil
}

func (t *termination) terminateRun(ctx context.Context, s *session, reason string) error {
	if t.Outcome != adminapi.TerminateDryRun {
		return nil
	}
	callee, _ := s.known.GetTarget(t.trace.Callee.Instance)
	request := adminapi.TerminateRequest{CallID: t.CallID, RunID: t.trace.Callee.RunID, Reason: reason}
	result, err := servicewide.Operation{RetryTimeout: s.timeout}.TerminateRun(ctx, callee, request)
	if err != nil {
		return newExitError(getExitCode(err), "call %s at %s: %w", t.CallID, callee.Name, err)
	}
	t.TerminateResult, t.Consequences, t.Diagnosis = result, nil, ""
	return nil
}

// waitForHooks repeats the diagnosis of a terminated call until nothing is open or waitCtx ends.
func (t *termination) waitForHooks(ctx, waitCtx context.Context, s *session) (err error) {
	if t.Outcome == adminapi.TerminateDryRun {
		return nil
	}
	var candidates adminapi.Fleet
	for _, record := range []*adminapi.Record{t.trace.Caller, t.trace.Callee} {
		if record != nil {
			target, _ := s.known.GetTarget(record.Instance)
			candidates = append(candidates, target)
		}
	}
	for t.HasOpenWork = true; ; {
		var trace *adminapi.Trace
		if trace, err = s.known.TraceCall(ctx, candidates, t.CallID, false); err == nil {
			t.Diagnosis, t.HasOpenWork = trace.Diagnosis, trace.HasOpenWork()
		} else if t.trace.Caller == nil && base.GetCode(err) == base.CodeUnknownCall {
			return err // Only the caller leads to a run whose result is acknowledged.
		}
		if !t.HasOpenWork || !sleepContext(waitCtx, controlPollInterval) {
			return err
		}
	}
}

func (f *terminateFlags) printResults(p *printer, results []termination) {
	for _, result := range results {
		p.printLine("%s %s: %s, %s", result.Method, result.CallID, result.Outcome, result.State)
		for _, line := range slices.Concat([]string{result.Diagnosis}, result.Consequences) {
			if line != "" {
				p.printLine("  %s", line)
			}
		}
		if result.HasOpenWork {
			p.printLine(`  Its hooks, children or compensations may not have finished; "callkernel calls show %s" shows their outcome.`, result.CallID)
		}
	}
	if f.isDryRun {
		p.printLine("This was a dry run; nothing was terminated.")
	}
}
