// Command historycheck records what clients send to two replicated services and get back while their hosts fail, and checks that
// history against the documented promises. The clients are outside the nodes, so they outlive every fault and read at every node.
//
//	go run ./internal/testing/historycheck [--seed N] [SCENARIO...]
//
// Run it as root on Linux, from the repository's root. It needs git, iproute2, nftables, util-linux and mkfs.ext4.
// Each scenario runs in its own network, mount and PID namespaces, and each node in a network namespace with a loop-mounted disk.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/verdict"
)

type options struct {
	seed          uint64
	duration      time.Duration
	orderRate     int
	parallelCount int
	overlayPath   string
	keepsOutput   bool
	// outputDirectory has the executables, and a directory for each scenario.
	outputDirectory string
}

func main() {
	var settings options
	flag.Uint64Var(&settings.seed, "seed", 1, "seed of the orders and the faults; the timing differs between runs")
	flag.DurationVar(&settings.duration, "duration", 3*time.Minute, "minimum duration of the faults of each scenario")
	flag.IntVar(&settings.orderRate, "rate", 150, "orders per second in each scenario")
	flag.IntVar(&settings.parallelCount, "parallel", 5, "scenarios that run at once")
	flag.StringVar(&settings.overlayPath, "overlay", "", "`file` for \"go build -overlay\" that plants a bug in the nodes")
	flag.BoolVar(&settings.keepsOutput, "keep", false, "keep the records and logs of a run that passes")
	recordPath := flag.String("check", "", "only check the record at this `path`")
	token := flag.String("print", "", "with --check, print the operations, events and rows of the order with this `token` or call id")
	flag.StringVar(&settings.outputDirectory, "in-namespaces", "", "run one scenario with this output `directory`; set by the command itself")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch {
	case *recordPath != "":
		err = checkRecordFile(*recordPath, *token)
	case settings.outputDirectory != "":
		err = runScenario(ctx, settings, flag.Arg(0))
	default:
		err = runScenarios(ctx, settings, flag.Args())
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "historycheck:", err)
		os.Exit(1)
	}
}

func runScenarios(ctx context.Context, settings options, names []string) (err error) {
	allNames := slices.Sorted(maps.Keys(scenarios))
	if settings.orderRate < 1 || settings.parallelCount < 1 {
		return fmt.Errorf("--rate is %d and --parallel is %d; expected at least 1", settings.orderRate, settings.parallelCount)
	}
	for _, name := range names {
		if !slices.Contains(allNames, name) {
			return fmt.Errorf("unknown scenario %q; expected one of %s", name, strings.Join(allNames, ", "))
		}
	}
	isComplete := len(names) == 0
	if isComplete {
		names = allNames
	}
	if settings.outputDirectory, err = os.MkdirTemp("", "historycheck-"); err != nil {
		return err
	}
	if err := buildExecutables(ctx, settings, slices.Contains(names, upgradeScenario)); err != nil {
		return errors.Join(err, os.RemoveAll(settings.outputDirectory))
	}
	report, err := checkScenarios(ctx, settings, names)
	report.PrintVerdicts(os.Stdout)
	if isComplete && len(report.CheckCounts) < len(verdict.Promises) {
		err = errors.Join(err, errors.New("a promise was not exercised"))
	}
	if err == nil && !settings.keepsOutput {
		return os.RemoveAll(settings.outputDirectory)
	}
	fmt.Println("The records and logs are in", settings.outputDirectory)
	return err
}

func checkScenarios(ctx context.Context, settings options, names []string) (_ *verdict.Report, failures error) {
	var (
		group errgroup.Group
		mutex sync.Mutex
	)
	total := verdict.NewReport()
	group.SetLimit(settings.parallelCount)
	for _, name := range names {
		group.Go(func() error {
			start := time.Now()
			record, err := recordInNamespaces(ctx, settings, name)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				err = checkRecord(total, record)
			}
			result := "PASS"
			if err != nil {
				result, failures = "FAIL", errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
			fmt.Printf("%s %s after %v\n", result, name, time.Since(start).Round(time.Second))
			return nil
		})
	}
	err := group.Wait()
	return total, errors.Join(err, failures)
}

// recordInNamespaces runs this command again. When it ends, the kernel ends its processes and removes its mounts and interfaces.
func recordInNamespaces(ctx context.Context, settings options, name string) (*history.Record, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", executable,
		"--in-namespaces", settings.outputDirectory, fmt.Sprint("--seed=", settings.seed), fmt.Sprint("--duration=", settings.duration),
		fmt.Sprint("--rate=", settings.orderRate), name)
	command.Stderr = os.Stderr
	command.Cancel = func() error { return nil } // The terminal signals the scenario too, which thaws its disks before it exits.
	command.WaitDelay = time.Minute
	if err := command.Run(); err != nil {
		return nil, err
	}
	return readRecord(filepath.Join(settings.outputDirectory, name, recordName))
}

func checkRecord(report *verdict.Report, record *history.Record) error {
	earlierCount := report.CountViolations()
	report.CheckRecord(record)
	if count := report.CountViolations() - earlierCount; count > 0 {
		return fmt.Errorf("%d violations", count)
	}
	return nil
}

func checkRecordFile(path, token string) error {
	record, err := readRecord(path)
	if err != nil {
		return err
	}
	if token != "" {
		printOrder(record, token)
		return nil
	}
	report := verdict.NewReport()
	err = checkRecord(report, record)
	report.PrintVerdicts(os.Stdout)
	return err
}
