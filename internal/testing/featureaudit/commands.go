package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// commandResult is one run of the callkernel command.
type commandResult struct {
	period
	ExitCode      int
	Output, Error string
}

func (d *driver) runCommand(arguments ...string) commandResult {
	return d.runCommandWithTimeout(progressTimeout, arguments...)
}

// runCommandWithTimeout kills the command after timeout.
func (d *driver) runCommandWithTimeout(timeout time.Duration, arguments ...string) commandResult {
	var output, errorOutput bytes.Buffer
	command := exec.Command(d.commandPath, arguments...)
	command.Env = append(command.Environ(),
		"CALLKERNEL_DIRECTORY=directory.yaml", "CALLKERNEL_CA=certs/ca.crt", "CALLKERNEL_CERT=certs/operators/tester.crt")
	command.Stdout, command.Stderr = &output, &errorOutput
	result := commandResult{period: period{Start: time.Now()}}
	requireNoError(command.Start())
	defer time.AfterFunc(timeout, func() { _ = command.Process.Kill() }).Stop() // It may have exited.
	if err := command.Wait(); !errors.As(err, new(*exec.ExitError)) {
		requireNoError(err)
	}
	result.End, result.ExitCode, result.Output, result.Error = time.Now(), command.ProcessState.ExitCode(), output.String(), errorOutput.String()
	if arguments[0] == "sql" || arguments[0] == "status" && slices.Contains(arguments, "--json") {
		output.Reset() // It would fill the log.
	}
	log.Printf("callkernel %.300s: exit code %d after %v\n%.3000s\n%.3000s",
		strings.Join(arguments, " "), result.ExitCode, result.End.Sub(result.Start), &output, result.Error)
	return result
}

// requireCommand ends the scenario unless the command succeeds.
func (d *driver) requireCommand(arguments ...string) {
	if result := d.runCommand(arguments...); result.ExitCode != 0 {
		panic(fmt.Errorf("callkernel %v: exit code %d: %s", arguments, result.ExitCode, result.Error))
	}
}

// repeatCommand returns the first run of the command that succeeds.
func (d *driver) repeatCommand(arguments ...string) (result commandResult) {
	d.waitUntil(fmt.Sprint("callkernel ", arguments, " succeeds"), func() bool {
		result = d.runCommand(arguments...)
		return result.ExitCode == 0
	})
	return result
}

// interruptCommand kills the command at a random time.
func (d *driver) interruptCommand(arguments ...string) {
	d.runCommandWithTimeout(d.drawDuration(20*time.Millisecond, 400*time.Millisecond), arguments...)
}

func (d *driver) interruptAndRepeatCommand(arguments ...string) {
	d.interruptCommand(arguments...)
	d.repeatCommand(arguments...)
}

// queryService returns the rows of all instances of service.
func queryService[Row any](d *driver, service, query string) []Row {
	return decodeOutput[[]Row](d.repeatCommand("sql", "-s", service, "--json", query))
}

func (d *driver) listCallIDs(filter ...string) []string {
	return strings.Fields(d.repeatCommand(append([]string{"calls", "list", "--ids", "--limit", "100000"}, filter...)...).Output)
}

func (d *driver) expectExitCode(promise promiseName, expected int, arguments ...string) commandResult {
	result := d.runCommand(arguments...)
	d.expectEqual(promise, fmt.Sprintf("the exit code of callkernel %v, with the message %.500q", arguments, result.Error), expected, result.ExitCode)
	return result
}

func decodeOutput[T any](result commandResult) (value T) {
	if err := json.Unmarshal([]byte(result.Output), &value); err != nil {
		panic(fmt.Errorf("%w: %.500s", err, result.Output))
	}
	return value
}

// The exit codes of the callkernel command.
const (
	exitFailure     = 1
	exitInvalid     = 2
	exitNotFound    = 4
	exitCredentials = 5
	exitProblem     = 6
)
