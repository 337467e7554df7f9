// Package client embeds the shell client of the booking service, so that tests can run it from any directory.
package client

import (
	"context"
	_ "embed" // for freight.sh
	"os"
	"os/exec"
	"strings"
)

//go:embed freight.sh
var script string

// NewCommand returns "freight.sh action body" for the nodes at addresses.
func NewCommand(ctx context.Context, addresses []string, action, body string) *exec.Cmd {
	command := exec.CommandContext(ctx, "sh", "-c", script, "freight.sh", action, body)
	command.Env = append(os.Environ(), "FREIGHT_API="+strings.Join(addresses, " "))
	return command
}
