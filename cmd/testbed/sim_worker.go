package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/sim"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// seedRange selects every Stride-th of the Count seeds from First. It is a worker's input.
type seedRange struct {
	Scenario      string
	First         uint64
	Count, Stride int
}

func newSimWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "worker",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var seeds seedRange
			if err := json.NewDecoder(command.InOrStdin()).Decode(&seeds); err != nil {
				return fmt.Errorf("read the seed range from stdin: %w", err)
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			return seeds.runInProcess(command.Context(), nil, func(result sim.Result) error { return encoder.Encode(result) })
		},
	}
}

func (r seedRange) runInProcess(ctx context.Context, trace func(world.TraceEntry), addResult func(sim.Result) error) error {
	scenario, err := sim.GetScenario(r.Scenario)
	for offset := 0; offset < r.Count && err == nil; offset += r.Stride {
		result := scenario.RunSeed(r.First+uint64(offset), trace)
		if err = cmp.Or(addResult(result), ctx.Err()); err == nil && result.IsStalled {
			err = fmt.Errorf("no further seed can run, because a task of seed %d is still running", result.Seed)
		}
	}
	return err
}

// runInWorkers uses processes, not goroutines, because SQLite's allocator has one lock per process.
// It serializes the calls of addResult.
func (r seedRange) runInWorkers(ctx context.Context, workerCount int, addResult func(sim.Result) error) (process.Usage, error) {
	var processes process.Group
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	for index := range workerCount {
		share := seedRange{Scenario: r.Scenario, First: r.First + uint64(index), Count: r.Count - index, Stride: workerCount}
		workers.Go(func() error {
			return share.runInWorker(ctx, &processes, func(result sim.Result) error {
				mutex.Lock()
				defer mutex.Unlock()
				return addResult(result)
			})
		})
	}
	err := workers.Wait()
	processes.Close()
	return processes.GetUsage(), err
}

func (r seedRange) runInWorker(ctx context.Context, processes *process.Group, addResult func(sim.Result) error) error {
	input, err := json.Marshal(r)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	worker, err := processes.Start(process.Spec{
		Args: []string{"sim", "worker"},
		// A simulation has one runnable goroutine. Do not raise GOGC: from 400 on, the heap grows without bound.
		Env:    []string{"GOMAXPROCS=1"},
		Stdin:  bytes.NewReader(input),
		Stdout: writer,
		Stderr: os.Stderr,
	})
	if err != nil {
		return err
	}
	go func() { writer.CloseWithError(worker.Wait()) }()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()

	decoder := json.NewDecoder(reader)
	for offset := 0; offset < r.Count; offset += r.Stride {
		var result sim.Result
		if err := decoder.Decode(&result); err != nil {
			return fmt.Errorf("run seed %d in a worker process: %w", r.First+uint64(offset), err)
		}
		if err := addResult(result); err != nil {
			return err
		}
	}
	return nil
}
