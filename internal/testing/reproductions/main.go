// Command reproductions runs the cases in testdata/bugs, each of which reproduces a bug on real processes. A case that
// docs/known-issues.md links must show its bug, and every other one must pass. A harness error is a failure.
//
// Run it as root on Linux, from the module's root directory. Arguments select the cases whose names contain one of them, and
// "known-issues" selects those of that page.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	var runner driverRunner
	flag.StringVar(&runner.checkoutDirectory, "checkout", ".", "the checkout of the library to test, such as a clone at an earlier commit")
	flag.BoolVar(&runner.keepsScratches, "keep", false, "keep the logs and the data of each case")
	jobCount := flag.Int("jobs", max(runtime.GOMAXPROCS(0)*3/8, 1), "the number of cases that run at once")
	includesControls := flag.Bool("controls", false, "also run each case without its trigger, which must pass")
	isVerbose := flag.Bool("v", false, "also print the output of the cases that have their expected verdict")
	flag.Parse()
	cases, err := listCases(os.DirFS("."), flag.Args(), *includesControls)
	if err == nil {
		err = runInNewDirectory(runner, cases, runOptions{jobCount: max(*jobCount, 1), isVerbose: *isVerbose || runner.keepsScratches})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runInNewDirectory(runner driverRunner, cases []testCase, options runOptions) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if runner.moduleDirectory, err = os.Getwd(); err != nil {
		return err
	}
	if runner.checkoutDirectory, err = filepath.Abs(runner.checkoutDirectory); err != nil {
		return err
	}
	if runner.runDirectory, err = os.MkdirTemp("", "reproductions-"); err != nil {
		return err
	}
	if !runner.keepsScratches {
		defer func() { err = errors.Join(err, os.RemoveAll(runner.runDirectory)) }()
	}
	return runCases(ctx, os.Stdout, cases, options, runner.runDrivers)
}

type runOptions struct {
	jobCount  int
	isVerbose bool
}

type caseRunner func(context.Context, testCase) (actual verdict, log []byte)

// runCase gives a known issue several runs to show itself, since it can depend on a race. It repeats no failure or harness error.
func runCase(ctx context.Context, current testCase, run caseRunner) (actual verdict, log []byte) {
	const maxRunCount = 3
	for range maxRunCount {
		if actual, log = run(ctx, current); actual != verdictPassed || current.expected == verdictPassed {
			break
		}
	}
	return actual, log
}

// runCases returns an error unless every case has its expected verdict. It writes the log of each other one to output.
func runCases(ctx context.Context, output io.Writer, cases []testCase, options runOptions, run caseRunner) error {
	var (
		workers      errgroup.Group
		mutex        sync.Mutex
		failedCases  []testCase
		openBugCount int
	)
	workers.SetLimit(options.jobCount)
	for _, current := range cases {
		workers.Go(func() error {
			startTime := time.Now()
			actual, log := runCase(ctx, current, run)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Fprintf(output, "%-72s %4.0f s  %s\n", current, time.Since(startTime).Seconds(), actual)
			if actual != current.expected {
				failedCases = append(failedCases, current)
				fmt.Fprintf(output, "FAIL: %s: expected %q, actual %q\n%s\n", current, current.expected, actual, log)
				return nil
			}
			if actual == verdictReproduced {
				openBugCount++
			}
			if options.isVerbose {
				fmt.Fprintf(output, "%s\n", log)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "%d cases: %d passed, %d failed as expected, %d had an unexpected result\n",
		len(cases), len(cases)-openBugCount-len(failedCases), openBugCount, len(failedCases))
	if len(failedCases) > 0 {
		return fmt.Errorf("unexpected results: %v", failedCases)
	}
	return nil
}
