package main

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

type summaryReply = adminapi.Reply[adminapi.Summary]

func newStatusCommand(c *cli) *cobra.Command {
	var onlyProblems bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the state, open work and problems of each instance",
		Args:  cobra.NoArgs,
		RunE:  c.runQuery(func(ctx context.Context, s *session, _ []string) error { return s.printStatus(ctx, onlyProblems) }),
	}
	command.Flags().BoolVar(&onlyProblems, "problems", false, "omit the instances that have no problem")
	return command
}

func (s *session) printStatus(ctx context.Context, onlyProblems bool) error {
	replies := s.selected.GetStatus(ctx)
	failures := adminapi.ListFailures(replies)
	unhealthy := slices.DeleteFunc(slices.Clone(replies), func(reply summaryReply) bool {
		return reply.Error == nil && len(reply.Result.Problems) == 0
	})
	if onlyProblems {
		replies = unhealthy
	}
	err := cmp.Or(s.printResult(replies, func(p *printer) {
		printSummaries(p, replies)
		p.printLine("")
		p.printLine("%d healthy, %d with problems, %d without an answer", len(s.selected)-len(unhealthy), len(unhealthy)-len(failures), len(failures))
	}), s.checkFailures(failures))
	if err == nil && len(unhealthy) > 0 {
		return newExitError(exitUnhealthy, "%d of %d instances report problems", len(unhealthy), len(s.selected))
	}
	return err
}

func printSummaries(p *printer, replies []summaryReply) {
	p.printRow("INSTANCE", "STATE", "UPTIME", "BACKLOG", "BOUND", "RUNS", "PEERS", "DATABASE", "PROBLEMS")
	for _, reply := range replies {
		if reply.Error != nil {
			p.printRow(reply.Instance, strings.ToUpper(string(reply.Error.Code)), "", "", "", "", "", "", reply.Error.Message)
			continue
		}
		summary, state := reply.Result, string(reply.Result.Mode)
		if summary.Draining {
			state += ",draining"
		}
		if summary.OpenedAt.IsZero() {
			state = "stored:" + state
		}
		p.printRow(reply.Instance, state, formatAge(summary.OpenedAt), summary.BacklogCalls, summary.BoundCalls, summary.OpenRuns,
			summary.ConnectedPeers, humanize.IBytes(uint64(summary.DatabaseBytes)), strings.Join(summary.Problems, "; "))
	}
}
