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
			"Give one DIR per host: its history directory, or a directory with only its " + analysis.SummaryFile + `, which usually has
at most 48 KiB. Summaries that are repeated or from different runs are refused. One may be missing if other hosts have taken over
all its instances.

A movable instance is checked on the host that runs it 3 s before the end, or else on its best replica, whose check enlarges that host's
summary. Each node sends the number and the last of its confirmed calls to its own host and the next two within 10 ms, so the
confirmations of a destroyed host are checked too.

The report names about 100 calls on which two hosts disagree, and beyond that the pairs of hosts. If more calls are unfinished than
the summaries list, a pair that differs while one waits for the other counts in check.host_pairs_not_compared, not as a violation.`,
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
