package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const validPrefix = `duration: 10s
services:
  - {name: booking, instances: 2}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - {rate: 100}
`

func readText(t *testing.T, content string) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Read(path)
}

func buildPlan(t *testing.T, name string, seed uint64) *Plan {
	t.Helper()
	scenario, err := Read(name)
	require.NoError(t, err)
	plan, err := NewPlan(scenario, seed)
	require.NoError(t, err)
	return plan
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for suffix, expected := range map[string]string{
		"  - {rate: 5, to: [docks]}":                              `:7: to: "docks" is not a service`,
		"  - {rate: 5, form: [booking]}":                          `:7: unknown key "form"`,
		"  - {from: [booking]}":                                   ":7: rate: a load needs exactly one of",
		"  - {rate: .nan}":                                        ":7: rate: expected a value from 0",
		"  - {schedule: [{duration: 11s, rate: 1}]}":              ":7: schedule: the phases last longer",
		"  - {rate: 5, mix: {cancel: 5}}":                         "cancel: probability 5 is not between 0 and 1",
		"faults:\n  - {kind: crash}":                              `:8: kind: "crash" is not one of`,
		"faults:\n  - {kind: kill, at: 3}":                        ":8: expected a duration",
		"faults:\n  - {kind: kill, at: 10s}":                      ":8: at: 10s is not within",
		"faults:\n  - {kind: kill, targets: [trucks-4]}":          `:8: targets: "trucks-4" is neither`,
		"faults:\n  - {kind: kill, targets: [booking], count: 3}": ":8: count: expected a value from 0 to 2",
		"faults:\n  - {kind: kill, point: commit}":                `:8: point: "commit" is not one of`,
		"faults:\n  - kind: kill\n    step: 1h":                   ":9: step: applies to [clock_step]",
		"faults:\n  - {kind: slow_cpu, for: 1s}":                  ":8: share: a slow_cpu fault needs this key",
		"faults:\n  - {kind: slow_cpu, for: 1s, share: 10}":       ":8: share: expected a value from 0.01 to 1",
		"faults:\n  - {kind: pause}":                              ":8: for: a pause fault needs a length",
		"faults:\n  - {kind: network, for: 1s}":                   ":8: messages: a network fault needs this key",
		"faults:\n  - {kind: drain, targets: [trucks]}":           ":8: targets: drain needs unkeyed services",
	} {
		_, err := readText(t, validPrefix+suffix)
		require.ErrorContains(t, err, expected)
	}
	_, err := Read("dmeo")
	require.ErrorContains(t, err, "neither a file nor one of")
}

func TestBuiltInPlansDependOnlyOnTheSeed(t *testing.T) {
	for _, name := range ListBuiltIn() {
		require.Equal(t, buildPlan(t, name, 7), buildPlan(t, name, 7), name)
	}
	require.NotEqual(t, buildPlan(t, "demo", 7).Events, buildPlan(t, "demo", 8).Events)
}

func TestHostsShareTheInstancesAndTheLoad(t *testing.T) {
	plan := buildPlan(t, "fleet", 1)
	require.NoError(t, plan.PlaceNodes(100, 1))
	rates, err := plan.estimateCallRates()
	require.NoError(t, err)
	var names []string
	for hostIndex := range 100 {
		local, hostRate := selectNodes(plan.ListHostNodes(hostIndex), nil), 0.0
		for _, name := range local {
			hostRate += rates[name]
		}
		require.InEpsilon(t, 2*335, hostRate, 0.1)
		require.Len(t, local, 6)
		names = append(names, local...)
	}
	require.ElementsMatch(t, plan.SelectNodes(nil), names)
	totalShare := 0.0
	for _, instance := range plan.Instances {
		totalShare += instance.Shares[0]
	}
	require.InDelta(t, 1, totalShare, 1e-9)
}

func TestStoppedInstancesAreNotDrawnAgain(t *testing.T) {
	scenario, err := readText(t, validPrefix+`faults:
  - {kind: outage, targets: [trucks], at: 1s, until: 9s}
  - {kind: kill, at: 2s, until: 8s, every: 1s}`)
	require.NoError(t, err)
	require.NoError(t, scenario.SetDuration(20*time.Second))
	plan, err := NewPlan(scenario, 1)
	require.NoError(t, err)

	require.Equal(t, 18*time.Second, plan.Events[0].End)
	require.Equal(t, 20*time.Second, plan.Loads[0].Schedule[0].Duration)
	require.Len(t, plan.Events, 1+12, "the interval of a series is not scaled")
	for _, kill := range plan.Events[1:] {
		require.Len(t, kill.Nodes, 1)
		require.Contains(t, kill.Nodes[0], "booking")
	}
}

func TestReplicaCountFollowsTheFlagWithinTheNodeCount(t *testing.T) {
	for flag, expected := range map[int][]int{1: {1, 1, 1, 3}, 3: {1, 3, 3, 3}, 5: {1, 3, 5, 3}} {
		scenario := Scenario{Services: []Service{{Instances: 2}, {Instances: 32, Nodes: 4}, {Instances: 6}, {Instances: 6, Replicas: 3}}}
		require.NoError(t, scenario.SetDefaultReplicas(flag))
		for index, service := range scenario.Services {
			require.Equal(t, expected[index], service.GetReplicaCount(), "service %d with --replicas %d", index, flag)
		}
	}
	require.ErrorContains(t, new(Scenario).SetDefaultReplicas(2), "expected one of [1 3 5]")
}

const scalablePrefix = `duration: 10s
services:
  - {name: booking, instances: 2}
  - {name: docks, instances: 3}
  - {name: trucks, instances: 8, nodes: 3}
loads:
  - {rate: 100}
faults:
`

func TestScalingNamesNewNodesAndRemovesTheNewestFirst(t *testing.T) {
	scenario, err := readText(t, scalablePrefix+`  - {kind: kill, targets: [trucks], count: 3, at: 1s, every: 100ms}
  - {kind: remove_node, targets: [trucks], at: 5s}
  - {kind: add_node, targets: [trucks], at: 2s, every: 2s, until: 7s}`)
	require.NoError(t, err)
	plan, err := NewPlan(scenario, 1)
	require.NoError(t, err)
	require.Equal(t, []string{"trucks-4", "trucks-5", "trucks-6"}, plan.ListUnlistedNodes(0))
	require.Equal(t, []string{"trucks-5"}, plan.ListUnlistedNodes(7*time.Second))
	require.Contains(t, plan.SelectInstances([]string{"trucks"}), "trucks.7")
	for _, event := range plan.Events {
		for _, name := range event.Nodes {
			require.True(t, event.Kind != Kill || !slices.Contains(plan.ListUnlistedNodes(event.Start), name), "%s at %s", name, event.Start)
		}
	}
}

func TestFaultsThatDoNotSuitTheirServiceAreRefused(t *testing.T) {
	for fault, expected := range map[string]string{
		"{kind: destroy, for: 1s}":                                    `needs replicas, but service "booking" has one copy`,
		"{kind: destroy, targets: [docks-1]}":                         `needs "for"`,
		"{kind: empty_disk, targets: [trucks]}":                       "run only their own instance",
		"{kind: add_node, targets: [docks]}":                          `exactly one service, which sets "nodes"`,
		"{kind: remove_node, targets: [trucks]}":                      "fewer nodes than its 3 replicas",
		"{kind: rolling_restart, for: 1s, schema_version: 2}":         "has a schema_version",
		"{kind: add_node, targets: [trucks], count: 99, every: 10ms}": "more than the limit",
	} {
		scenario, err := readText(t, scalablePrefix+"  - "+fault)
		if err == nil {
			_, err = NewPlan(scenario, 1)
		}
		require.ErrorContains(t, err, expected)
	}
}

func TestNoZoneHasTwoReplicasOfAnInstance(t *testing.T) {
	plan := buildPlan(t, "fleet", 1)
	require.NoError(t, plan.PlaceNodes(100, 3))
	for hostIndex := range 100 {
		require.InDelta(t, 6, len(plan.ListHostNodes(hostIndex)), 1)
	}
	for _, service := range plan.Services {
		for name, placed := range plan.ListPlacedNodes(service) {
			zones := map[string]bool{}
			for _, nodeName := range placed {
				node, _ := plan.GetNode(nodeName)
				zones[node.Zone] = true
			}
			require.Len(t, zones, service.GetReplicaCount(), name)
		}
	}
}
