package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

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
	child, err := group.Start(process.Spec{Args: arguments, Host: config.Name, Stdin: childStdin, Stdout: childStdout, Stderr: os.Stderr})
	if err != nil {
		return nil, errors.Join(err, stdin.Close(), stdout.Close())
	}
	started := &instanceProcess{Process: child, name: config.Name, stdin: stdin, stdout: stdout, decoder: json.NewDecoder(stdout)}
	return started, started.sendValue(config)
}

func (p *instanceProcess) sendValue(value any) error { return json.NewEncoder(p.stdin).Encode(value) }

// processSet is one process for each node of a benchmark.
type processSet struct {
	group    process.Group
	children []*instanceProcess
	isSliced bool
}

// runProcesses starts one process per configuration, and calls use once all are ready. It then lets the replicas catch up, and stops them.
func runProcesses(ctx context.Context, arguments []string, configs []instanceConfig, use func(*processSet) error) error {
	set := &processSet{isSliced: configs[0].Slices != timeSlices{}}
	defer set.group.Close()
	defer context.AfterFunc(ctx, set.group.Close)()
	for _, config := range configs {
		child, err := startInstance(&set.group, arguments, config)
		if err != nil {
			return err
		}
		set.children = append(set.children, child)
	}
	for _, runPhase := range []func() error{
		func() error { return readAnswers(set, func(*bool) {}) },
		func() error { return use(set) },
		set.waitForFollowers,
		func() error {
			return set.runOnEach(func(child *instanceProcess) error { return errors.Join(child.stdin.Close(), child.stdout.Close()) })
		},
		func() error { return set.runOnEach((*instanceProcess).Wait) },
	} {
		if err := runPhase(); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return nil
}

func (s *processSet) runOnEach(action func(*instanceProcess) error) error {
	for _, child := range s.children {
		if err := action(child); err != nil {
			return fmt.Errorf("instance %s has stopped: %w", child.name, err)
		}
	}
	return nil
}

func readAnswers[Answer any](s *processSet, handle func(*Answer)) error {
	return s.runOnEach(func(child *instanceProcess) error {
		var answer Answer
		err := child.decoder.Decode(&answer)
		handle(&answer)
		return err
	})
}

func runCommand[Answer any](s *processSet, sent command, handle func(*Answer)) error {
	if err := s.runOnEach(func(child *instanceProcess) error { return child.sendValue(sent) }); err != nil {
		return err
	}
	return readAnswers(s, handle)
}

// measureRound starts measured at its Start, or else now, and returns the sum of the processes' measurements.
func (s *processSet) measureRound(measured round) (*measurement, error) {
	var total measurement
	var sampling errgroup.Group
	if measured.Start = cmp.Or(measured.Start, time.Now()); !s.isSliced {
		sampling.Go(func() (err error) {
			total.Cores, err = measureCores(measured.Start.Add(measured.Warmup), measured.Duration)
			return err
		})
	}
	err := runCommand(s, command{Round: &measured}, total.add)
	return &total, errors.Join(err, sampling.Wait())
}

// waitForFollowers returns once every copy has the commits of the load, so that the rows of all can be compared.
func (s *processSet) waitForFollowers() error {
	latest := appliedIndexes{}
	if err := runCommand(s, command{ListsIndexes: true}, func(indexes *appliedIndexes) {
		for instance, index := range *indexes {
			latest[instance] = max(latest[instance], index)
		}
	}); err != nil {
		return err
	}
	return runCommand(s, command{AwaitedIndexes: &latest}, func(*bool) {})
}
