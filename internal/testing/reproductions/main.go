// Command reproductions runs the scripts in testdata/bugs, each of which reproduces a bug on real processes. A script that
// docs/known-issues.md links must show its bug, and every other one must pass. A harness error is a failure.
//
// Run it as root on Linux, from the module's root directory. Arguments select the cases whose names contain one of them, and
// "known-issues" selects those of that page.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	jobCount := flag.Int("jobs", max(runtime.GOMAXPROCS(0)*3/8, 1), "the number of scripts that run at once")
	includesControls := flag.Bool("controls", false, "also run each script without its trigger, which must pass")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	cases, err := listCases(os.DirFS("."), flag.Args(), *includesControls)
	if err == nil {
		err = runCases(ctx, os.Stdout, cases, max(*jobCount, 1), runScript)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type scriptRunner func(context.Context, testCase) (actual verdict, log []byte)

// runCase gives a known issue several runs to show itself, since it can depend on a race. It repeats no failure or harness error.
func runCase(ctx context.Context, current testCase, run scriptRunner) (actual verdict, log []byte) {
	const maxRunCount = 3
	for range maxRunCount {
		if actual, log = run(ctx, current); actual != verdictPassed || current.expected == verdictPassed {
			break
		}
	}
	return actual, log
}

// runCases returns an error unless every case has its expected verdict. It writes the log of each other one to output.
func runCases(ctx context.Context, output io.Writer, cases []testCase, jobCount int, run scriptRunner) error {
	var (
		workers      errgroup.Group
		mutex        sync.Mutex
		failedCases  []testCase
		openBugCount int
	)
	workers.SetLimit(jobCount)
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
			} else if actual == verdictReproduced {
				openBugCount++
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "%d scripts: %d passed, %d failed as expected, %d had an unexpected result\n",
		len(cases), len(cases)-openBugCount-len(failedCases), openBugCount, len(failedCases))
	if len(failedCases) > 0 {
		return fmt.Errorf("unexpected results: %v", failedCases)
	}
	return nil
}
