package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

func newInstanceCommand() *cobra.Command {
	var schemaVersion int
	command := &cobra.Command{
		Use:    supervisor.InstanceCommand + " HISTORY_DIRECTORY NAME LAUNCH_TIME",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			launchedAt, err := time.Parse(time.RFC3339, args[2])
			if err != nil {
				return err
			}
			launch := instance.Launch{HistoryDirectory: args[0], Name: args[1], Time: launchedAt, SchemaVersion: schemaVersion}
			return instance.Run(cmd.Context(), launch, cmd.OutOrStdout())
		},
	}
	command.Flags().IntVar(&schemaVersion, supervisor.SchemaVersionFlag, 0, "the SchemaVersion of the node's build")
	return command
}

func newCloneCommand() *cobra.Command {
	return &cobra.Command{
		Use:    supervisor.CloneCommand + " SPEC",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var launch instance.Launch
			if err := json.Unmarshal([]byte(args[0]), &launch); err != nil {
				return err
			}
			return instance.Run(cmd.Context(), launch, cmd.OutOrStdout())
		},
	}
}
