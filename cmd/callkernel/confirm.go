package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func newConfirmCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm INSTANCE...",
		Short: "Continue a single copy that waits for silent peers after a reboot",
		Long: `Continue a single copy that waits for silent peers after a reboot. Only they can tell whether its disk was rolled back, so
run this only if you know that it was not. Keep it out of startup scripts: a peer that knows of a lost commit fences the
instance when it returns, and the calls in between may have run twice.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runChange(confirmInstances),
	}
}

func confirmInstances(ctx context.Context, s *session, names []string) error {
	for _, name := range names {
		replicas, nodes, err := s.findReplicas(ctx, name)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(replicas, adminapi.Replica.IsLeader)
		if index < 0 {
			if err := findUnresponsiveNode(nodes); err != nil {
				return fmt.Errorf("instance %s: %w", name, err)
			}
			return newExitError(exitUnreachable, "no node leads instance %s; see 'callkernel status'", name)
		}
		if _, err := replicas[index].Controller.ConfirmInstance(ctx, adminapi.ConfirmRequest{Instance: name, Timeout: s.timeout}); err != nil {
			return err
		}
	}
	return s.printResult(names, func(p *printer) {
		for _, name := range names {
			p.printLine("Instance %s is active.", name)
		}
	})
}
