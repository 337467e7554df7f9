package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const scriptTimeout = 15 * time.Minute

type verdict string

const (
	verdictPassed       verdict = "passed"
	verdictReproduced   verdict = "bug reproduced"
	verdictHarnessError verdict = "harness error"
)

// runScript gives the script private loopback ports and a private /dev/shm. Its PID namespace ends every process that it leaves.
func runScript(ctx context.Context, current testCase) (verdict, []byte) {
	ctx, cancel := context.WithTimeout(ctx, scriptTimeout)
	defer cancel()
	// A script exits with 1 for its bug. So does unshare after an error of its own, so the shell translates the script's status.
	const shellStatusReproduced = 101
	shellScript := fmt.Sprintf(`ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 3
		bash "$PWD/$0" "$PWD"; status=$?; exit $((status == 1 ? %d : status))`, shellStatusReproduced)
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc",
		"sh", "-c", shellScript, filepath.Join(current.directory, scriptName))
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CONTROL=") })
	if current.isControl {
		command.Env = append(command.Env, "CONTROL=1")
	}
	log, err := command.CombinedOutput()
	switch {
	case err == nil:
		return verdictPassed, log
	case command.ProcessState.ExitCode() == shellStatusReproduced:
		return verdictReproduced, log
	default:
		return verdictHarnessError, fmt.Appendln(log, err)
	}
}
