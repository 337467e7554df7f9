package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"time"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// runCommand returns the peak resident memory of the command, or 0 without /proc. The figure of wait4 would include this process's memory
// at the fork, so it polls.
func runCommand(ctx context.Context, args []string) (peakBytes int64, _ error) {
	command := exec.CommandContext(ctx, *program, args...)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return 0, err
	}
	ended := make(chan error)
	go func() { ended <- command.Wait() }()
	for {
		select {
		case err := <-ended:
			return peakBytes, err
		case <-time.After(10 * time.Millisecond):
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid)) // The process may have ended.
		if match := peakMemoryPattern.FindSubmatch(status); match != nil {
			kibibytes, _ := strconv.ParseInt(string(match[1]), 10, 64) // The pattern has only digits.
			peakBytes = max(peakBytes, kibibytes<<10)
		}
	}
}
