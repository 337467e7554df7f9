package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// instanceProcess is the parent's side of [RunInstance].
type instanceProcess struct {
	*process.Process

	name          string
	stdin, stdout *os.File
	decoder       *json.Decoder
}

func startInstance(group *process.Group, arguments []string, config instanceConfig) (*instanceProcess, error) {
	childStdin, stdin, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childStdin.Close()
	stdout, childStdout, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, stdin.Close())
	}
	defer childStdout.Close()
	child, err := group.Start(process.Spec{Args: arguments, Stdin: childStdin, Stdout: childStdout, Stderr: os.Stderr})
	if err != nil {
		return nil, errors.Join(err, stdin.Close(), stdout.Close())
	}
	started := &instanceProcess{Process: child, name: config.Name, stdin: stdin, stdout: stdout, decoder: json.NewDecoder(stdout)}
	return started, started.sendValue(config)
}

func (p *instanceProcess) sendValue(value any) error { return json.NewEncoder(p.stdin).Encode(value) }

// measureProcesses runs one process per configuration, and returns the sum of their measurements.
func measureProcesses(ctx context.Context, arguments []string, configs []instanceConfig) (*measurement, error) {
	var group process.Group
	defer group.Close()
	defer context.AfterFunc(ctx, group.Close)()
	children := make([]*instanceProcess, len(configs))
	for index, config := range configs {
		var err error
		if children[index], err = startInstance(&group, arguments, config); err != nil {
			return nil, err
		}
	}

	var total measurement
	getStartTime := sync.OnceValue(time.Now)
	phases := []func(*instanceProcess) error{
		func(child *instanceProcess) error { return child.decoder.Decode(new(bool)) },
		func(child *instanceProcess) error { return child.sendValue(getStartTime()) },
		func(child *instanceProcess) error {
			var measured measurement
			err := child.decoder.Decode(&measured)
			total.add(&measured)
			return err
		},
		func(child *instanceProcess) error { return errors.Join(child.stdin.Close(), child.stdout.Close()) },
		func(child *instanceProcess) error { return child.Wait() },
	}
	for _, runPhase := range phases {
		for _, child := range children {
			if err := runPhase(child); err != nil {
				return nil, fmt.Errorf("instance %s has stopped: %w", child.name, cmp.Or(ctx.Err(), err))
			}
		}
	}
	return &total, nil
}
