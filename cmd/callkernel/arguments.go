package main

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

// locatedCall is a call's record with the instance that holds it.
type locatedCall struct {
	adminapi.Record

	caller adminapi.Target
}

// findCalls returns the calls whose ids are args, or are on standard input for "-". It finds all of
// them before a command changes any, so a mistyped id changes nothing.
func (s *session) findCalls(ctx context.Context, args []string) (calls []locatedCall, _ error) {
	ids, err := readCallIDs(args, s.stdin)
	if err != nil {
		return nil, err
	}
	records, err := findRecords(ctx, s.selected, ids)
	if err != nil {
		return nil, err
	}
	for _, call := range records {
		caller, err := s.getTarget(call.Instance)
		if err != nil {
			return nil, err
		}
		calls = append(calls, locatedCall{call, caller})
	}
	return calls, nil
}

// readCallIDs drops repeated ids.
func readCallIDs(args []string, stdin io.Reader) (ids []base.CallID, _ error) {
	if slices.Equal(args, []string{"-"}) {
		input, err := io.ReadAll(stdin)
		if err != nil {
			return nil, err
		}
		if input, err = textfile.Decode(input); err != nil {
			return nil, newExitError(exitUsage, "standard input: %w", err)
		}
		args = strings.Fields(string(input))
	}
	isListed := map[base.CallID]bool{}
	for _, text := range args {
		id, err := parseCallID(text)
		if err != nil {
			return nil, err
		}
		if !isListed[id] {
			isListed[id], ids = true, append(ids, id)
		}
	}
	return ids, nil
}

// parseCallID ignores the quotes and separators that come with an id copied from a log or a file.
func parseCallID(text string) (base.CallID, error) {
	return base.ParseCallID(strings.Trim(text, " \t\r\n\"',\ufeff"))
}
