package bench

import (
	"context"
	"database/sql"
	"io"
	"log"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

func TestMain(m *testing.M) {
	if !process.IsChild() {
		m.Run()
		return
	}
	process.ExitWithParent()
	if err := RunInstance(context.Background(), os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func TestRunChecksCallsAndMeasuresFloor(t *testing.T) {
	for _, name := range ListNames() {
		t.Run(name, func(t *testing.T) {
			dataDirectory := t.TempDir()
			result, err := Run(t.Context(), Options{
				Name: name, Duration: 1500 * time.Millisecond, Warmup: time.Nanosecond, InstanceCount: 2,
				DataDirectory: dataDirectory, Progress: t.Output(),
			})
			require.NoError(t, err)
			require.NoError(t, result.Err())
			assert.Positive(t, result.CallsDone)
			assert.Equal(t, result.CallsOffered, result.CallsDone+result.CallsCancelled)
			assert.Positive(t, result.FloorCPUMicrosecondsPerCall)
			assert.Positive(t, result.FloorSyncsPerCall)
			remaining, err := os.ReadDir(dataDirectory)
			require.NoError(t, err)
			assert.Empty(t, remaining)
		})
	}
}

func TestRunRefusesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"expected one of dense, latency, sparse": {Name: "fast", Duration: time.Second},
		"duration is 0s":                         {Name: "dense"},
		"instances is 1":                         {Name: "dense", Duration: time.Second, InstanceCount: 1},
		"retention is -1s":                       {Name: "dense", Duration: time.Second, Retention: -time.Second},
		"concurrency is -1":                      {Name: "dense", Duration: time.Second, Concurrency: -1},
		"is an open loop":                        {Name: "sparse", Duration: time.Second, Concurrency: 8},
	} {
		options.Progress = io.Discard
		_, err := Run(t.Context(), options)
		assert.ErrorContains(t, err, expected)
	}
}

func TestSparseTopologyHasDocumentedShape(t *testing.T) {
	instances, loads := benchmarks["sparse"].buildTopology()
	require.Len(t, instances, 60)
	var totalRate float64
	for _, instance := range instances {
		own := loads[instance.Name]
		totalRate += own.CallsPerSecond
		assert.Len(t, own.Services, calleeServiceCount)
		assert.NotContains(t, own.Services, instance.Service)
	}
	assert.InDelta(t, 60*56, totalRate, 1e-6)
}

func TestCheckHistoryReportsWrongRows(t *testing.T) {
	instances, loads := benchmarks["latency"].buildTopology()
	layout := deployment.Layout(t.TempDir())
	instances, releasePorts, err := layout.WriteLocal(instances)
	require.NoError(t, err)
	defer releasePorts()
	caller, callee := instances[0].Name, instances[1].Name
	// An open loop makes the same number of calls on any machine.
	callerLoad := load{Seed: 1, Services: loads[caller].Services, CallsPerSecond: 500}
	_, err = measureProcesses(t.Context(), nil, []instanceConfig{
		{Name: caller, Layout: layout, Load: callerLoad, Duration: 100 * time.Millisecond},
		{Name: callee, Layout: layout},
	})
	require.NoError(t, err)

	// Each statement damages another call.
	var previousCount int64
	for _, damage := range []struct{ instance, statement string }{
		{callee, "INSERT INTO effects SELECT * FROM effects WHERE rowid = 1"},
		{callee, "DELETE FROM effects WHERE rowid = 2"},
		{callee, "UPDATE effects SET payload = x'00' WHERE rowid = 3"},
		{caller, "DELETE FROM bookings WHERE rowid = 20"},
	} {
		database, err := sql.Open("sqlite", layout.DatabaseFile(damage.instance))
		require.NoError(t, err)
		_, err = database.ExecContext(t.Context(), damage.statement)
		require.NoError(t, err)
		require.NoError(t, database.Close())
		verdict, err := checkHistory(t.Context(), layout, instances)
		require.NoError(t, err)
		assert.Greater(t, verdict.ViolationCount, previousCount, damage.statement)
		previousCount = verdict.ViolationCount
	}
}

func TestTimeSlicesDivideEveryWindowEqually(t *testing.T) {
	const duration = 1100 * time.Millisecond
	even, odd := newTimeSlices(duration, 0), newTimeSlices(duration, 1)
	start := time.Unix(1_800_000_000, 123_456_789)
	var activeDuration time.Duration
	for now := start; now.Sub(start) < even.getElapsed(duration); now = now.Add(time.Millisecond) {
		delay := even.getDelay(now)
		require.NotEqual(t, delay == 0, odd.getDelay(now) == 0)
		require.Zero(t, even.getDelay(now.Add(delay)))
		if delay == 0 {
			activeDuration += time.Millisecond
		}
	}
	assert.Equal(t, duration, activeDuration)
}
