// Package subprocess runs the external programs of a test driver.
package subprocess

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
)

// Run returns the command's standard output, also when it fails. The error has its standard error.
func Run(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return output, err
}
