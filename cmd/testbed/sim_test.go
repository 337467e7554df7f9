package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSimReportDoesNotDependOnWorkerCount(t *testing.T) {
	runSim := func(workerCount string) (fields map[string]any) {
		started := startTestbed(t, "sim", "--seed", "7", "--seeds", "3", "--workers", workerCount, "--json")
		require.NoError(t, started.Wait(), "%s", &started.stderr)
		require.NoError(t, json.Unmarshal(started.stdout.Bytes(), &fields))
		delete(fields, "seeds_per_core_second")
		return fields
	}
	fields := runSim("1")
	assert.Equal(t, fields, runSim("2"))
	assert.EqualValues(t, 3, fields["seeds"])
	assert.EqualValues(t, 0, fields["violations"])
	assert.Regexp(t, "^[0-9a-f]{16}$", fields["trace_hash"])
	assert.Positive(t, fields["simulated_seconds"])
}

func TestSimRejectsInvalidFlags(t *testing.T) {
	startTestbed(t, "sim", "--scenario", "typo").requireFailure(t, `scenario "typo" is not one of faults`)
	startTestbed(t, "sim", "--seeds", "0").requireFailure(t, `--seeds \(0\).* must be at least 1`)
}
