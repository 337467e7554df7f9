package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testbed/deployment"
)

// Options configures [Run].
type Options struct {
	// Name is one of [ListNames].
	Name string
	// Duration is the length of the measured window.
	Duration time.Duration
	// Retention is the kernels' Config.Retention.
	Retention time.Duration
	// InstanceCount, Concurrency and Warmup replace the benchmark's values, unless they are 0.
	InstanceCount int
	Concurrency   int
	Warmup        time.Duration
	SkipFloor     bool
	// DataDirectory is the parent of the run's temporary directory. Default: os.TempDir().
	DataDirectory string
	// InstanceArguments make the current executable call [RunInstance].
	InstanceArguments []string
	Progress          io.Writer
}

func (o *Options) validate() error {
	switch {
	case o.Duration <= 0:
		return fmt.Errorf("duration is %v; it must be positive", o.Duration)
	case o.Warmup < 0 || o.Retention < 0:
		return fmt.Errorf("warmup is %v and retention is %v; neither may be negative", o.Warmup, o.Retention)
	case o.InstanceCount < 0 || o.InstanceCount == 1:
		return fmt.Errorf("instances is %d; a benchmark needs at least 2", o.InstanceCount)
	case o.Concurrency < 0:
		return fmt.Errorf("concurrency is %d; it must be positive", o.Concurrency)
	case o.Concurrency > 0 && benchmarks[o.Name].load.Concurrency == 0:
		return fmt.Errorf("concurrency does not apply to benchmark %q, which is an open loop", o.Name)
	}
	return nil
}

// Run measures the kernel and then the floor, checks the kernel's history and removes its files.
// Violations are part of the report, not an error.
func Run(ctx context.Context, options Options) (*Report, error) {
	selected, err := getBenchmark(options.Name)
	if err = cmp.Or(err, options.validate()); err != nil {
		return nil, err
	}
	selected.instanceCount = cmp.Or(options.InstanceCount, selected.instanceCount)
	selected.load.Concurrency = cmp.Or(options.Concurrency, selected.load.Concurrency)
	instances, loads := selected.buildTopology()

	root, err := os.MkdirTemp(options.DataDirectory, "callkernel-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	layout := deployment.Layout(root)
	instances, releasePorts, err := layout.WriteLocal(instances)
	if err != nil {
		return nil, err
	}
	defer releasePorts()

	warmup := cmp.Or(options.Warmup, selected.warmup)
	measureSystem := func(description string, isFloor bool) (*measurement, error) {
		fmt.Fprintf(options.Progress, "%s: %d instances of %s, %v after a warm-up of %v\n",
			options.Name, len(instances), description, options.Duration, warmup)
		configs := make([]instanceConfig, len(instances))
		for index, instance := range instances {
			configs[index] = instanceConfig{
				Name: instance.Name, Layout: layout, IsFloor: isFloor, Load: loads[instance.Name],
				Warmup: warmup, Duration: options.Duration, Retention: options.Retention,
			}
		}
		return measureProcesses(ctx, options.InstanceArguments, configs)
	}

	result := &Report{Benchmark: options.Name, Instances: len(instances), Seconds: options.Duration.Seconds()}
	measured, err := measureSystem("the kernel", false)
	if err != nil {
		return nil, err
	}
	result.setKernelRates(measured, options.Duration)
	if !options.SkipFloor {
		if measured, err = measureSystem("the floor", true); err != nil {
			return nil, err
		}
		result.setFloorRates(measured, options.Duration)
	}

	fmt.Fprintf(options.Progress, "%s: checking the history\n", options.Name)
	verdict, err := checkHistory(ctx, layout, instances)
	if err != nil {
		return nil, err
	}
	if verdict.Err() != nil {
		fmt.Fprintln(options.Progress, verdict)
	}
	result.setCounts(verdict)
	return result, nil
}
