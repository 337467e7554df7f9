package scenario

import (
	"os"
	"path/filepath"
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
	require.NoError(t, plan.PlaceInstances(100))
	rates, err := plan.estimateCallRates()
	require.NoError(t, err)
	var names []string
	for hostIndex := range 100 {
		local, hostRate := plan.ListHostInstances(hostIndex), 0.0
		for _, name := range local {
			hostRate += rates[name]
		}
		require.InEpsilon(t, 2*335, hostRate, 0.1)
		require.Len(t, local, 6)
		names = append(names, local...)
	}
	require.ElementsMatch(t, plan.SelectInstances(nil), names)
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
		require.Len(t, kill.Instances, 1)
		require.Contains(t, kill.Instances[0], "booking")
	}
}
