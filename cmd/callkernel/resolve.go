package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type resolveFlags struct {
	state                          base.State
	response, responseFile, reason string
	isRaw                          bool
}

func newResolveCommand(c *cli) *cobra.Command {
	var flags resolveFlags
	command := &cobra.Command{
		Use:   "resolve CALL_ID --state done|failed|cancelled",
		Short: "Give a call that is in doubt the final state that you have established",
		Long: `Give a call that is in doubt the final state that you have established. Its hooks then run as usual.
"failed" and "cancelled" tell the application that the call had no effect. This cannot be undone.`,
		Example: `  callkernel resolve 9f3c0a1b5d7e2f48-1207 --state done --response '{"receipt":"ch_81"}'
  callkernel resolve 9f3c0a1b5d7e2f48-1207 --state failed --reason 'the provider has no such charge'`,
		Args: cobra.ExactArgs(1),
		RunE: c.runChange(flags.resolveCall),
	}
	command.Flags().TextVar(&flags.state, "state", base.State(0), "final `STATE`: done, failed or cancelled")
	command.Flags().StringVar(&flags.response, "response", "", "the response of a done call, as `JSON`")
	command.Flags().StringVar(&flags.responseFile, "response-file", "", "read the response from `FILE`")
	command.Flags().BoolVar(&flags.isRaw, "raw", false, "the method's codec is not JSON; use the response's bytes unchecked")
	command.Flags().StringVar(&flags.reason, "reason", "", "error `MESSAGE` of a failed or cancelled call")
	command.MarkFlagsMutuallyExclusive("response", "response-file", "reason")
	cobra.CheckErr(command.MarkFlagRequired("state"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("state",
		cobra.FixedCompletions([]string{"done", "failed", "cancelled"}, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

func (f *resolveFlags) resolveCall(ctx context.Context, s *session, args []string) error {
	response, err := f.readResponse()
	if err != nil {
		return err
	}
	call, caller, err := s.findCall(ctx, args[0])
	if err != nil {
		return err
	}
	request := adminapi.ResolveRequest{CallID: call.CallID, State: f.state, Response: response, Reason: f.reason}
	if call, err = caller.Controller.ResolveCall(ctx, request); err != nil {
		return err
	}
	return s.printResult(call, func(p *printer) { printCalls(p, []adminapi.Record{call}) })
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
	response = bytes.TrimPrefix(response, []byte("\ufeff"))
	if err := json.Unmarshal(response, new(json.RawMessage)); err != nil {
		return nil, newExitError(exitUsage, "--state done needs JSON in --response or --response-file, or --raw for another codec: %w", err)
	}
	return response, nil
}
