package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/sim"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const simProgressInterval = 10 * time.Second

// errFailureLimit ends a run early. The summary then has the error to report.
var errFailureLimit = errors.New("the limit of --max-failures was reached")

type simFlags struct {
	scenario    string
	firstSeed   uint64
	seedCount   int
	workerCount int
	maxFailures int
	trace       bool
	counters    bool
	asJSON      bool
}

type simReport struct {
	*sim.Summary
	SeedsPerCoreSecond float64 `json:"seeds_per_core_second"`

	printsCounters bool
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the kernel in the deterministic simulator",
		Example: `  testbed sim --seeds 2000
  testbed sim --seed 42 --trace`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimCommand(command, flags) },
	}
	command.Flags().StringVar(&flags.scenario, "scenario", sim.DefaultScenario, "one of "+strings.Join(sim.ListScenarioNames(), ", "))
	command.Flags().Uint64Var(&flags.firstSeed, "seed", 1, "the first seed")
	command.Flags().IntVar(&flags.seedCount, "seeds", 1, "the number of consecutive seeds")
	command.Flags().IntVar(&flags.workerCount, "workers", runtime.GOMAXPROCS(0), "the number of processes that run seeds")
	command.Flags().IntVar(&flags.maxFailures, "max-failures", 1, "stop after this many seeds have failed")
	command.Flags().BoolVar(&flags.trace, "trace", false, "print every fault, message and observation to stderr")
	command.Flags().BoolVar(&flags.counters, "counters", false, "print how often each fault and rare path occurred")
	addJSONFlag(command, &flags.asJSON)
	command.AddCommand(newSimWorkerCommand())
	return command
}

func runSimCommand(command *cobra.Command, flags simFlags) error {
	scenario, err := sim.GetScenario(flags.scenario)
	if err != nil {
		return err
	}
	if min(flags.seedCount, flags.workerCount, flags.maxFailures) < 1 {
		return fmt.Errorf("--seeds (%d), --workers (%d) and --max-failures (%d) must be at least 1", flags.seedCount, flags.workerCount, flags.maxFailures)
	}
	summary, err := collectSimResults(command.Context(), scenario, flags, command.ErrOrStderr())
	if err != nil && !errors.Is(err, errFailureLimit) {
		return err
	}
	return printReport(command, summary, flags.asJSON)
}

func collectSimResults(ctx context.Context, scenario *sim.Scenario, flags simFlags, stderr io.Writer) (summary simReport, err error) {
	summary = simReport{Summary: scenario.NewSummary(), printsCounters: flags.counters}
	lastProgressTime := time.Now()
	addResult := func(result sim.Result) error {
		if summary.ViolationCount < flags.maxFailures {
			summary.AddResult(result)
			if result.Failure != "" {
				fmt.Fprintf(stderr, "%s\n\n", result.Failure)
			}
		}
		if summary.ViolationCount == flags.maxFailures {
			return errFailureLimit
		}
		if time.Since(lastProgressTime) >= simProgressInterval {
			lastProgressTime = time.Now()
			fmt.Fprintf(stderr, "%d of %d seeds, %d failed\n", summary.SeedCount, flags.seedCount, summary.ViolationCount)
		}
		return nil
	}

	seeds := seedRange{Scenario: flags.scenario, First: flags.firstSeed, Count: flags.seedCount, Stride: 1}
	var usage process.Usage
	switch workerCount := min(flags.workerCount, flags.seedCount); {
	case flags.trace:
		err = seeds.runInProcess(ctx, func(entry world.TraceEntry) { fmt.Fprintln(stderr, entry) }, addResult)
	case workerCount == 1:
		err = seeds.runInProcess(ctx, nil, addResult)
	default:
		usage, err = seeds.runInWorkers(ctx, workerCount, addResult)
	}
	usage.Add(process.GetOwnUsage())
	summary.SeedsPerCoreSecond = float64(summary.SeedCount) / usage.CPU.Seconds()
	return summary, err
}

func (r simReport) WriteText(output io.Writer) {
	if r.printsCounters {
		for _, name := range slices.Sorted(maps.Keys(r.Counters)) {
			fmt.Fprintf(output, "%-36s %12d\n", name, r.Counters[name])
		}
	}
	fmt.Fprintf(output, "scenario %s: %d seeds, %d violations, %d calls, %.2f simulated hours, %.1f seeds per core-second, trace hash %s\n",
		r.Scenario, r.SeedCount, r.ViolationCount, r.CallCount, r.SimulatedSeconds/3600, r.SeedsPerCoreSecond, r.TraceHash)
}
