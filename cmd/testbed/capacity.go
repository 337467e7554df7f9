package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/analysis"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// measureCapacity sets the capacity of a plan with an overload, by a run of its own on fresh databases.
func (f *runFlags) measureCapacity(cmd *cobra.Command, plan *scenario.Plan) error {
	overload, hasOverload := plan.FindOverload()
	if plan.Capacity.PerSecond = f.capacity; !hasOverload || f.capacity > 0 {
		return nil
	} else if len(f.hosts) > 0 {
		cmd.PrintErrln("The goodput ratios need --capacity, since only a run on one host measures the capacity.")
		return nil
	}
	directory, err := os.MkdirTemp(f.dataDirectory, "capacity.")
	if err != nil {
		return err
	}
	search := plan.BuildCapacityPlan(overload)
	if err := supervisor.Run(cmd.Context(), supervisor.Options{
		Plan: search, DataDirectory: directory, HistoryDirectory: directory, SkipsDrain: true, Progress: cmd.ErrOrStderr(),
	}); err != nil {
		return fmt.Errorf("measure the capacity: %w", err)
	}
	summary, err := analysis.ReadSummary(cmd.Context(), directory)
	if err != nil {
		return err
	}
	if check := analysis.BuildHostReport(summary).Check; check.ViolationCount > 0 {
		return fmt.Errorf("measure the capacity, in %s: %w", directory, check.Err())
	}
	if plan.Capacity = summary.MeasureCapacity(search); plan.Capacity.PerSecond == 0 {
		return errors.New("measure the capacity: no call ended done at the lowest rate")
	}
	cmd.PrintErrf("the capacity is %.0f done calls per second\n", plan.Capacity.PerSecond)
	return os.RemoveAll(directory)
}
