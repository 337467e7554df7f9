package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const (
	driverTimeout = 15 * time.Minute
	// The harness exits with these after a verdict. Neither Python nor unshare uses them for an error of its own.
	exitStatusPassed     = 100
	exitStatusReproduced = 101
)

type verdict string

const (
	verdictPassed       verdict = "passed"
	verdictReproduced   verdict = "bug reproduced"
	verdictHarnessError verdict = "harness error"
)

// driverRunner runs the Python drivers of cases. All its paths are absolute.
type driverRunner struct {
	// moduleDirectory has the cases and the harness, and checkoutDirectory the library that they test.
	moduleDirectory, checkoutDirectory string
	// runDirectory has the scratch directory of each driver, and the executables that several cases share.
	runDirectory   string
	keepsScratches bool
}

// runDrivers returns the first verdict of the drivers of current that is not verdictPassed.
func (r driverRunner) runDrivers(ctx context.Context, current testCase) (actual verdict, log []byte) {
	actual = verdictHarnessError
	for _, driver := range current.drivers {
		driverLog, exitStatus, err := r.runDriver(ctx, driver, current.isControl)
		if actual, log = convertExitStatus(exitStatus), append(log, driverLog...); actual == verdictHarnessError {
			log = fmt.Appendln(log, err)
		}
		if actual != verdictPassed {
			break
		}
	}
	return actual, log
}

func convertExitStatus(exitStatus int) verdict {
	switch exitStatus {
	case exitStatusPassed:
		return verdictPassed
	case exitStatusReproduced:
		return verdictReproduced
	default:
		return verdictHarnessError
	}
}

// runDriver gives the driver its own network and mounts. Its PID namespace ends every process that it leaves.
func (r driverRunner) runDriver(ctx context.Context, driver string, isControl bool) (log []byte, exitStatus int, err error) {
	scratchDirectory, err := os.MkdirTemp(r.runDirectory, "case-")
	if err != nil {
		return nil, -1, err
	}
	if r.keepsScratches {
		log = fmt.Appendln(nil, "scratch directory:", scratchDirectory)
	} else {
		defer func() { _ = os.RemoveAll(scratchDirectory) }() // The removal of runDirectory reports an error.
	}
	ctx, cancel := context.WithTimeout(ctx, driverTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc",
		"python3", "-B", "-u", "-m", "harness", filepath.Join(r.moduleDirectory, driver))
	command.Dir = scratchDirectory
	command.Env = append(command.Environ(), "PYTHONPATH="+filepath.Join(r.moduleDirectory, casesDirectory),
		"CHECKOUT="+r.checkoutDirectory, "BUILD_CACHE_DIRECTORY="+r.runDirectory, "CONTROL=", "REQUIRE_INIT=")
	if isControl {
		command.Env = append(command.Env, "CONTROL=1")
	}
	output, err := command.CombinedOutput()
	return append(log, output...), command.ProcessState.ExitCode(), err
}
