package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/restore"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

func (f *runFlags) runRestore(cmd *cobra.Command) error {
	if f.replicaCount != scenario.DefaultReplicaCount {
		return errors.New("scenario restore has 3 replicas, and takes no other --replicas")
	}
	result, err := restore.Run(cmd.Context(), restore.Options{
		Seed: f.seed, Duration: f.duration, DataDirectory: f.dataDirectory, Progress: cmd.ErrOrStderr(),
	})
	if err != nil {
		return err
	}
	return printReport(cmd, result, f.asJSON)
}

func newRestoreProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    restore.ChildCommand + " SPEC",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return restore.RunChild(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}
