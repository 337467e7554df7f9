package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// commandReport is the result of a command. Err returns the failure that it describes, or nil.
type commandReport interface {
	WriteText(output io.Writer)
	Err() error
}

func addJSONFlag(command *cobra.Command, asJSON *bool) {
	command.Flags().BoolVar(asJSON, "json", false, "print the report as one JSON object")
}

func addReplicasFlag(command *cobra.Command, replicaCount *int) {
	command.Flags().IntVar(replicaCount, "replicas", scenario.DefaultReplicaCount, "copies of each database, in services with enough nodes: 1, 3 or 5")
}

// printReport returns the error with which the command exits.
func printReport(cmd *cobra.Command, result commandReport, asJSON bool) error {
	if asJSON {
		return errors.Join(report.WriteJSON(cmd.OutOrStdout(), result), result.Err())
	}
	result.WriteText(cmd.OutOrStdout())
	return result.Err()
}
