package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/bench"
)

const benchInstanceCommand = "bench-instance"

func newBenchCommand() *cobra.Command {
	options := bench.Options{InstanceArguments: []string{benchInstanceCommand}}
	var asJSON bool
	command := &cobra.Command{
		Use:   "bench " + strings.Join(bench.ListNames(), "|"),
		Short: "Run a checked benchmark and measure its floor",
		Long: `Run a benchmark with one process per instance, and check every call.

  capacity  six instances per core with the load of sparse, at the highest rate with a p99 of 50 ms
  dense     one saturated instance per core
  sparse    60 instances at an average of 56 calls a second each, 1 in 20 cancelled
  latency   two instances, one call at a time
  large-*   two instances, 300 small calls a second beside two calls with a request or response of 4 MiB, or both

The floor is a program that does only three synced writes and one TLS round trip per call,
under the same load. With replicas, it syncs each write on a majority of them.
It runs after the kernel, or for latency in turns of 250 ms. It overwrites a preallocated file, groups concurrent writes,
and uses the library's system calls without its checks. As in the kernel, a result returns on arrival, and the last write
joins the next one, which makes four to six syncs per call with three replicas. In large-*, it makes only the small calls.

capacity takes about two minutes. It first reports the median of three rounds at 336, 1,008 and 3,024 calls/s per core as
fixed_rates. The rate then rises after each round that holds the p99 and falls after each that does not, in steps that shrink
from 50% to 6%. calls_per_second_per_core is the median of the rounds that hold, from the first reversal on.

dense has two services that call each other. sparse has 8 services of 3 to 16 instances, of which each calls two others, with
Poisson arrivals of 14 to 126 calls a second. A service with fewer instances than replicas gets further nodes, whose CPU time counts.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Name, options.Progress = arguments[0], command.ErrOrStderr()
			result, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, result, asJSON)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 0, "length of the measurement (default: 10 s), or of each round of capacity (default: 2 s)")
	flags.DurationVar(&options.Warmup, "warmup", 0, "load time before the measurement (default: 3 to 6 s, by benchmark)")
	flags.DurationVar(&options.Retention, "retention", 2*time.Second, "retention of finished calls; it is short so that GC runs within the measurement")
	flags.IntVar(&options.InstanceCount, "instances", 0, "number of instances (default: by benchmark)")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "calls in flight per calling instance (default: 256 in dense, 1 in latency)")
	flags.Float64Var(&options.RateFactor, "rate-factor", 0, "multiplies the rates of sparse and capacity, which then does not search")
	addReplicasFlag(command, &options.Replicas)
	flags.BoolVar(&options.SkipFloor, "skip-floor", false, "do not measure the floor")
	flags.BoolVar(&options.TracesPhases, "phases", false, "split the latency of a typical call and of the slowest 1% into phases")
	flags.BoolVar(&options.HasArchive, "archive", false, "give the kernels an archive in a directory on the same disk, and print its lag")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "existing directory on the disk to measure (default: the temporary directory)")
	addJSONFlag(command, &asJSON)
	return command
}

func newBenchInstanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    benchInstanceCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunInstance(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
