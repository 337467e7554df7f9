package main

import (
	"cmp"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/bench"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

func newFloorCommand() *cobra.Command {
	var flags runFlags
	run := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run the floor in place of a scenario's nodes, without its faults",
		Long: `Run the floor in place of a scenario's nodes, with its placement, replica counts, arrival rates, callees and routing keys.
Each arrival is one short call of 256 bytes. The rest of the mix and the faults are ignored, and services with "nodes" or "dns" are
refused. A scenario's calls have OnResult, so neither they nor this floor's return early. Every host must have started by --start-at.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flags.runFloor(cmd, args[0]) },
	}
	flags.addScenarioFlags(run)
	merge := &cobra.Command{
		Use:   "merge DIR...",
		Short: "Merge the " + bench.FloorSummaryFile + " of every host",
		Args:  cobra.MinimumNArgs(1),
		RunE:  flags.mergeFloorSummaries,
	}
	addJSONFlag(merge, &flags.asJSON)
	command := &cobra.Command{Use: "floor", Short: "Measure the benchmarks' floor with a scenario's topology and rates"}
	command.AddCommand(run, merge)
	return command
}

func (f *runFlags) runFloor(cmd *cobra.Command, name string) error {
	plan, err := f.buildPlan(name)
	if err != nil {
		return err
	}
	startAt, err := f.parseStartTime(plan)
	if err != nil {
		return err
	}
	return f.useDataDirectory(cmd, func() error {
		historyDirectory, err := createDirectory(cmp.Or(f.historyDirectory, f.dataDirectory))
		if err != nil {
			return err
		}
		summary, err := bench.RunScenarioFloor(cmd.Context(), supervisor.Options{
			Plan: plan, DataDirectory: f.dataDirectory, HistoryDirectory: f.dataDirectory,
			Hosts: f.hosts, HostIndex: f.hostIndex, StartAt: startAt, Progress: cmd.ErrOrStderr(),
		}, []string{benchInstanceCommand})
		if err != nil {
			return err
		}
		summaryPath := filepath.Join(historyDirectory, bench.FloorSummaryFile)
		if err := instance.WriteJSON(summaryPath, summary); err != nil {
			return err
		}
		if summary.HostCount > 1 {
			cmd.PrintErrf("This report covers one host. Pass the directory of every host's %s to \"testbed floor merge\".\n", summaryPath)
		}
		return printReport(cmd, summary.BuildReport(), f.asJSON)
	})
}

func (f *runFlags) mergeFloorSummaries(cmd *cobra.Command, directories []string) error {
	summaries := make([]bench.FloorSummary, len(directories))
	for index, directory := range directories {
		if err := instance.ReadJSON(filepath.Join(directory, bench.FloorSummaryFile), &summaries[index]); err != nil {
			return err
		}
	}
	merged, err := bench.MergeFloorSummaries(summaries)
	if err != nil {
		return err
	}
	return printReport(cmd, merged, f.asJSON)
}
