// Package system implements the interfaces of package base on the operating system: files, the scheduler and the restart proof.
// The simulator replaces them through base.Environment.
package system

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/cpustat"
)

// GetEnvironment returns the environment in ctx, with defaults for Scheduler, GetCPUUtilization, ReadCPUTimes, MeasureCPUWait,
// Random, FileSystem, OpenRestartProof, ReachCommitPoint and ChargeWork.
func GetEnvironment(ctx context.Context) base.Environment {
	environment := base.GetEnvironmentOverrides(ctx)
	switch {
	case environment.GetCPUUtilization != nil:
	case environment.Scheduler == nil:
		environment.GetCPUUtilization = cpustat.NewMeter().GetUtilization
	default:
		environment.GetCPUUtilization = func(time.Duration) float64 { return cpustat.AssumedUtilization }
	}
	if environment.ReadCPUTimes == nil && environment.Scheduler == nil {
		environment.ReadCPUTimes = cpustat.ReadTimes
	}
	if environment.MeasureCPUWait == nil && environment.Scheduler == nil {
		environment.MeasureCPUWait = cpustat.MeasureWait
	}
	if environment.Scheduler == nil {
		environment.Scheduler = NewScheduler()
	}
	if environment.Random == nil {
		environment.Random = rand.NewPCG(rand.Uint64(), rand.Uint64())
	}
	if environment.FileSystem == nil && environment.OpenRestartProof == nil {
		directory := environment.RestartProofDirectory
		environment.OpenRestartProof = func(node, logDirectory string) (base.RestartProof, error) {
			return openRestartProof(directory, node, logDirectory)
		}
	}
	if environment.FileSystem == nil {
		environment.FileSystem = NewFileSystem(environment.FileHooks)
	}
	if environment.ReachCommitPoint == nil {
		environment.ReachCommitPoint = func(base.CommitPoint) {}
	}
	if environment.ChargeWork == nil {
		environment.ChargeWork = func(base.Work, int) {}
	}
	return environment
}
