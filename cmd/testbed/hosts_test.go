package main

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// multiHostRun is a run of the testbed with one process for each host.
type multiHostRun struct {
	t           *testing.T
	args        []string
	startAt     time.Time
	directories []string
	hosts       []*testbedProcess
}

func readPlan(t *testing.T, file string, hostCount int) *scenario.Plan {
	definition, err := scenario.Read(file)
	require.NoError(t, err)
	plan, err := scenario.NewPlan(definition, 1)
	require.NoError(t, err)
	require.NoError(t, plan.PlaceNodes(hostCount, 1))
	return plan
}

// startOnHosts returns at the start of the load, by which every instance runs. That time must be chosen before the hosts start,
// so it discards the hosts and chooses a later one if the machine is too slow.
func startOnHosts(t *testing.T, file string, hostCount int, flags ...string) *multiHostRun {
	plan := readPlan(t, file, hostCount)
	for startDelay := 3 * time.Second; ; startDelay *= 2 {
		require.Less(t, startDelay, time.Minute, "the instances do not start")
		addresses, release, err := loopback.ReserveAddresses(hostCount)
		require.NoError(t, err)
		t.Cleanup(release)
		r := &multiHostRun{t: t, startAt: time.Now().Add(startDelay), hosts: make([]*testbedProcess, hostCount)}
		r.args = []string{"run", file, "--json", "--hosts", strings.Join(addresses, ","), "--start-at", r.startAt.Format(time.RFC3339Nano)}
		r.args = append(r.args, flags...)
		for index := range hostCount {
			r.directories = append(r.directories, t.TempDir())
			r.startHost(index)
		}
		time.Sleep(time.Until(r.startAt))
		if r.hasStartedInstances(plan) {
			return r
		}
		t.Logf("the instances have not started within %s", startDelay)
		for _, host := range r.hosts {
			host.Kill()
		}
	}
}

func (r *multiHostRun) startHost(index int) {
	r.hosts[index] = startTestbed(r.t, slices.Concat(r.args, []string{"--data-dir", r.directories[index], "--host-index", strconv.Itoa(index)})...)
}

// hasStartedInstances relies on the observations, which an instance has once it has its replicas.
func (r *multiHostRun) hasStartedInstances(plan *scenario.Plan) bool {
	for _, planned := range plan.Instances {
		if paths, _ := filepath.Glob(filepath.Join(r.directories[planned.HostIndex], planned.Name, "observations*")); paths == nil {
			return false
		}
	}
	return true
}
