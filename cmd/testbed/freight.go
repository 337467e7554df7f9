package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/freight"
)

func runFreight(cmd *cobra.Command, seed uint64, duration time.Duration, dataDirectory string, asJSON bool) error {
	result, err := freight.Run(cmd.Context(), freight.Options{Seed: seed, Duration: duration, DataDirectory: dataDirectory, Progress: cmd.ErrOrStderr()})
	if result == nil {
		return err
	}
	return errors.Join(err, printReport(cmd, result, asJSON))
}

func newFreightProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    freight.ChildCommand + " SPEC",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return freight.RunChild(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}
