package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/freight"
)

func (f *runFlags) runFreight(cmd *cobra.Command) error {
	result, err := freight.Run(cmd.Context(), freight.Options{
		Seed: f.seed, Duration: f.duration, Replicas: f.replicaCount, DataDirectory: f.dataDirectory, Progress: cmd.ErrOrStderr(),
	})
	if result == nil {
		return err
	}
	return errors.Join(err, printReport(cmd, result, f.asJSON))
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
