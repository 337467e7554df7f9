package main

import (
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/analysis"
)

func newCheckCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check the saved history of a run, or merge the summaries of its hosts",
		Long: "Check the saved history of a run, or merge the summaries of its hosts.\n\n" +
			"Give one DIR per host: its history directory, or a directory with only its " + analysis.SummaryFile + ".",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, directories []string) (err error) {
			summaries := make([]*analysis.Summary, len(directories))
			for index, directory := range directories {
				if summaries[index], err = analysis.ReadSummary(cmd.Context(), directory); err != nil {
					return err
				}
			}
			merged, err := analysis.Merge(summaries...)
			if err != nil {
				return err
			}
			return printReport(cmd, merged, asJSON)
		},
	}
	addJSONFlag(command, &asJSON)
	return command
}
