package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/loadgen"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// scenarioStream is one instance's share of one load of a scenario.
type scenarioStream struct {
	Caller   string
	Seed     uint64
	Schedule workload.Schedule
	Share    float64
	Targets  []workload.Target
	// Mix has only the distribution of the routing keys.
	Mix workload.Mix
}

// RunScenarioFloor runs the floor in place of this host's nodes, without the plan's faults. instanceArguments make the
// current executable call [RunInstance].
func RunScenarioFloor(ctx context.Context, options supervisor.Options, instanceArguments []string) (*FloorSummary, error) {
	plan := options.Plan
	for _, service := range plan.Services {
		if service.Nodes > 0 || service.DNS {
			return nil, fmt.Errorf("service %q sets nodes or dns; the floor needs one listed node for each instance", service.Name)
		}
	}
	manifest, releasePorts, err := supervisor.WriteDeployment(options)
	defer releasePorts()
	if err != nil {
		return nil, err
	}
	var configs []instanceConfig
	for index, instance := range plan.Instances {
		if instance.HostIndex == options.HostIndex {
			configs = append(configs, instanceConfig{
				Name: instance.Name, Layout: manifest.Layout, IsFloor: true,
				Replicas: plan.GetService(instance.Service).GetReplicaCount(), Load: buildScenarioLoad(plan, index),
			})
		}
	}
	if len(configs) == 0 {
		return nil, fmt.Errorf("host %d has no node; use at most %d hosts", options.HostIndex, len(plan.Nodes))
	}
	summary := &FloorSummary{
		RunID: manifest.GetRunID(options.StartAt), HostIndex: options.HostIndex, HostCount: manifest.HostCount, Window: plan.Duration - plan.WarmUp,
	}
	fmt.Fprintf(options.Progress, "%s: the floor of %d nodes here, %s of load\n", plan.Name, len(configs), plan.Duration)
	return summary, runProcesses(ctx, instanceArguments, configs, func(processes *processSet) (err error) {
		if len(options.Hosts) > 0 && time.Now().After(options.StartAt) {
			return fmt.Errorf("the nodes were ready %s after --start-at; choose a later start", time.Since(options.StartAt))
		}
		summary.Measured, err = processes.measureRound(round{Start: options.StartAt, Warmup: plan.WarmUp, Duration: summary.Window})
		if err != nil || len(options.Hosts) == 0 {
			return err
		}
		// Other hosts may still have open calls to this one.
		return process.SleepUntil(ctx, options.StartAt.Add(plan.Duration+plan.DrainTimeout))
	})
}

func buildScenarioLoad(plan *scenario.Plan, instanceIndex int) load {
	instance, built := plan.Instances[instanceIndex], load{Seed: uint64(instanceIndex + 1)}
	for index, source := range plan.Loads {
		if instance.Shares[index] > 0 && !source.HoldOpen {
			built.Streams = append(built.Streams, scenarioStream{
				Caller: instance.Name, Seed: checker.HashWords(checker.HashWords(plan.Seed, built.Seed), uint64(index)),
				Schedule: source.Schedule, Share: instance.Shares[index], Targets: plan.Callees[index][instance.Service],
				Mix: workload.Mix{Keys: source.Mix.Keys, KeySkew: source.Mix.KeySkew},
			})
		}
	}
	return built
}

// runScenarioStream sends a call with a routing key to the key's owner, and any other to one of the instances that the kernel would use.
func (r *loadRunner) runScenarioStream(ctx context.Context, stream scenarioStream, start time.Time) error {
	generator, err := workload.NewGenerator(stream.Mix, stream.Targets, stream.Seed)
	if err != nil {
		return err
	}
	subsets := make(map[string][]string)
	for _, target := range stream.Targets {
		ranking := directory.Rank(stream.Caller, slices.Clone(r.directory.ListServiceNames(target.Service)))
		subsets[target.Service] = ranking[:min(len(ranking), base.NewDefaultLimits().SubsetSize)]
	}
	random, payload := rand.New(rand.NewPCG(stream.Seed, 0)), make([]byte, payloadBytes)
	loop := loadgen.OpenLoop{Schedule: stream.Schedule, Seed: stream.Seed, Share: stream.Share, Start: start, IsLean: true}
	return r.runOpenLoop(ctx, loop, func() plannedCall {
		planned := generator.NextPlan()
		subset := subsets[planned.Service]
		call := plannedCall{token: r.allocateToken(), owner: subset[random.IntN(len(subset))], payload: payload}
		if planned.RoutingKey != "" {
			call.owner, _ = r.directory.GetOwner(planned.Service, directory.GetShard(planned.RoutingKey))
		}
		return call
	}, r.measureCall)
}
