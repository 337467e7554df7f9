package main

import (
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testbed/analysis"
	"github.com/gulmarfreight/callkernel/internal/testbed/report"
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
			return printRunReport(cmd, merged, asJSON)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as one JSON object")
	return command
}

func printRunReport(cmd *cobra.Command, result *analysis.Report, asJSON bool) error {
	if !asJSON {
		result.WriteText(cmd.OutOrStdout())
	} else if err := report.WriteJSON(cmd.OutOrStdout(), result); err != nil {
		return err
	}
	return result.Err()
}
