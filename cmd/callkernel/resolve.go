package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

type resolveFlags struct {
	state                          base.State
	response, responseFile, reason string
	isRaw, isForced                bool
}

func newResolveCommand(c *cli) *cobra.Command {
	var flags resolveFlags
	command := &cobra.Command{
		Use:   "resolve --state STATE (CALL_ID... | -)",
		Short: "Give calls that are in doubt the outcome that you have established",
		Long: `Give calls that are in doubt the outcome that you have established. Their hooks then run as usual.
"failed" and "cancelled" tell the application that a call had no effect. "pending" says that it had none
and is still needed: the call is sent, or the timer set, again. This cannot be undone.
A state that risks a second effect is refused, with the reason, unless you pass --force.

A response must fit the method's type if the caller has a hook for it. A call that is sent again without --force,
although its callee lost commits, gets the metadata key "callkernel-resubmitted". Each child, call and timer that its
run makes with the handler's context then starts in doubt. Signal.Submit returns ErrInDoubt to that run if the lost
one sent the signal under another key, so derive the key from Run.IdempotencyKey.`,
		Example: `  callkernel resolve 9f3c0a1b5d7e2f48-1207 --state done --response '{"receipt":"ch_81"}'
  callkernel resolve 9f3c0a1b5d7e2f48-1207 --state failed --reason 'the provider has no such charge'
  callkernel calls list --state in_doubt --method 'timer:*' --ids --limit 100000 | callkernel resolve --state pending -`,
		Args: cobra.MinimumNArgs(1),
		RunE: c.runChange(flags.resolveCalls),
	}
	command.Flags().TextVar(&flags.state, "state", base.State(0), "`STATE`: done, failed, cancelled or pending")
	command.Flags().StringVar(&flags.response, "response", "", "the response of a done call, as `JSON`")
	command.Flags().StringVar(&flags.responseFile, "response-file", "", "read the response from `FILE`")
	command.Flags().BoolVar(&flags.isRaw, "raw", false, "the method's codec is not JSON; use the response's bytes unchecked")
	command.Flags().StringVar(&flags.reason, "reason", "", "error `MESSAGE` of a failed or cancelled call")
	command.Flags().BoolVar(&flags.isForced, "force", false, "resolve calls although their children or their effect may then be repeated")
	command.MarkFlagsMutuallyExclusive("response", "response-file", "reason")
	cobra.CheckErr(command.MarkFlagRequired("state"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("state",
		cobra.FixedCompletions([]string{"done", "failed", "cancelled", "pending"}, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

func (f *resolveFlags) resolveCalls(ctx context.Context, s *session, args []string) error {
	calls, err := s.findCalls(ctx, args)
	if err != nil {
		return err
	}
	request := adminapi.ResolveRequest{State: f.state, Reason: f.reason, Force: f.isForced}
	if slices.ContainsFunc(calls, func(call locatedCall) bool { return call.Kind != adminapi.KindTimer }) {
		if request.Response, err = f.readResponse(); err != nil {
			return err
		}
	}
	resolved := []adminapi.Record{}
	for _, call := range calls {
		request.CallID = call.CallID
		record, callErr := call.caller.Controller.ResolveCall(ctx, request)
		// A call that a late result has ended, or that needs --force, is refused. That is no reason to skip the others.
		if err = errors.Join(err, callErr); callErr == nil {
			resolved = append(resolved, record)
		} else if base.GetCode(callErr) != base.CodeInvalidArgument {
			break
		}
	}
	return cmp.Or(s.printResult(resolved, func(p *printer) { printCalls(p, resolved) }), err)
}

// readResponse checks the syntax, because a final state is immutable and a hook would fail on an
// undecodable response forever.
func (f *resolveFlags) readResponse() (response []byte, err error) {
	response = []byte(f.response)
	if f.responseFile != "" {
		response, err = os.ReadFile(f.responseFile)
	}
	if err != nil || f.state != base.StateDone || f.isRaw {
		return response, err
	}
	if response, err = textfile.Decode(response); err == nil {
		err = json.Unmarshal(response, new(json.RawMessage))
	}
	if err != nil {
		return nil, newExitError(exitUsage, "--state done needs JSON in --response or --response-file, or --raw for another codec: %w", err)
	}
	return response, nil
}
