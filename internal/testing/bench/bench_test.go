package bench

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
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

func measureProcesses(t *testing.T, configs []instanceConfig, duration time.Duration) (measured *measurement) {
	require.NoError(t, runProcesses(t.Context(), nil, configs, func(processes *processSet) (err error) {
		measured, err = processes.measureRound(round{Duration: duration})
		return err
	}))
	return measured
}

// maxWindow bounds the duration of a measurement that a test repeats because it had too few calls.
const maxWindow = 30 * time.Second

func TestRunChecksCallsAndMeasuresFloor(t *testing.T) {
	for _, name := range ListNames() {
		t.Run(name, func(t *testing.T) {
			dataDirectory := t.TempDir()
			var result *Report
			// One slow sync can fill a short window, in which no call then finishes.
			for duration := 1500 * time.Millisecond; result == nil || result.FloorCallsPerSecond == 0; duration *= 2 {
				require.Less(t, duration, maxWindow, "the floor finishes no call")
				var err error
				result, err = Run(t.Context(), Options{
					Name: name, Duration: duration, Warmup: time.Nanosecond, InstanceCount: 2, RateFactor: 1,
					DataDirectory: dataDirectory, Progress: t.Output(),
				})
				require.NoError(t, err)
				require.NoError(t, result.Err())
				assert.Positive(t, result.CallsDone)
				assert.Equal(t, result.CallsOffered, result.CallsDone+result.CallsCancelled)
			}
			assert.Equal(t, benchmarks[name].load.Large.CallsPerSecond > 0, result.LargeCalls > 0)
			assert.Positive(t, result.FinalCommitP50Ms)
			assert.Positive(t, result.FloorCPUMicrosecondsPerCall)
			assert.Positive(t, result.FloorSyncsPerCall)
			remaining, err := os.ReadDir(dataDirectory)
			require.NoError(t, err)
			assert.Empty(t, remaining)
		})
	}
}

// With one call at a time, only a result that was returned early shares a sync, with the next call.
// Calls at the ends of the window count in part, which minCallCount keeps within the tolerance.
func TestFloorSyncsEachWriteOnAMajority(t *testing.T) {
	const minCallCount = 20
	for replicaCount, expectedSyncCount := range map[int]int64{1: 3, 3: 4, 5: 6} {
		measured := new(measurement)
		for duration := time.Second; measured.FinishedCount < minCallCount; duration *= 2 {
			require.Less(t, duration, maxWindow, "%d replicas finish only %d calls", replicaCount, measured.FinishedCount)
			measured = measureLatencyFloor(t, replicaCount, duration)
		}
		assert.InEpsilon(t, expectedSyncCount*measured.FinishedCount, measured.Counters.Syncs, 0.15, "%d replicas", replicaCount)
	}
}

func measureLatencyFloor(t *testing.T, replicaCount int, duration time.Duration) *measurement {
	instances, loads := benchmarks["latency"].buildTopology()
	layout := deployment.Layout(t.TempDir())
	nodes, releasePorts, err := deploy(layout, instances, replicaCount)
	require.NoError(t, err)
	defer releasePorts()
	assert.Len(t, nodes, 2*replicaCount)
	var configs []instanceConfig
	for _, node := range nodes {
		configs = append(configs, instanceConfig{Name: node.Name, Layout: layout, IsFloor: true, Replicas: replicaCount, Load: loads[node.Name]})
	}
	return measureProcesses(t, configs, duration)
}

// The expected values were computed at 79e4adc. Releases are compared by these calls, so they must not change.
func TestBenchmarksPlanTheSameCallsAsEarlierReleases(t *testing.T) {
	selected := benchmarks["sparse"]
	instances, loads := selected.buildTopology()
	for index := range instances {
		instances[index].Address = fmt.Sprint("127.0.0.1:", index+1)
	}
	snapshot, err := directory.New(directory.AssignShards(instances...)...)
	require.NoError(t, err)
	start, recorded := time.Now().Add(-time.Hour), new(recordingSystem)
	runner := &loadRunner{load: loads[instances[1].Name], system: recorded, directory: snapshot, windowEnd: start.Add(10 * time.Second)}
	require.NoError(t, runner.run(t.Context(), start))
	assert.EqualValues(t, 961, runner.callCount.Load())
	assert.Equal(t, uint64(0x630c9414956e14c2), recorded.digest.Load())
}

// recordingSystem sums the hashes of its calls, which start in any order.
type recordingSystem struct {
	measuredSystem

	digest atomic.Uint64
}

func (s *recordingSystem) executeCall(_ context.Context, call plannedCall) error {
	text := fmt.Sprintf("{%d %s %s %s %v %t}", call.token, call.service, call.routingKey, call.owner, call.payload, call.isCancelled)
	s.digest.Add(xxhash.Sum64String(text))
	return nil
}

func TestRunRefusesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"expected one of capacity, dense, large-echoes": {Name: "fast", Duration: time.Second},
		"duration is -1s":   {Name: "dense", Duration: -time.Second},
		"instances is 1":    {Name: "dense", Duration: time.Second, InstanceCount: 1},
		"retention is -1s":  {Name: "dense", Duration: time.Second, Retention: -time.Second},
		"concurrency is -1": {Name: "dense", Duration: time.Second, Concurrency: -1},
		"replicas is 2":     {Name: "dense", Duration: time.Second, Replicas: 2},
		"is an open loop":   {Name: "sparse", Duration: time.Second, Concurrency: 8},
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
	caller, callee := instances[0].Name, instances[1].Name
	instances, releasePorts, err := deploy(layout, instances, 3)
	require.NoError(t, err)
	defer releasePorts()
	var configs []instanceConfig
	for _, node := range instances {
		configs = append(configs, instanceConfig{Name: node.Name, Layout: layout})
	}
	// An open loop makes the same number of calls on any machine.
	configs[0].Load = load{Seed: 1, Services: loads[caller].Services, CallsPerSecond: 500}
	measureProcesses(t, configs, 100*time.Millisecond)
	execute := func(node, instance, statement string) {
		database, err := sql.Open("sqlite", getDatabaseFile(layout, node, instance))
		require.NoError(t, err)
		_, err = database.ExecContext(t.Context(), statement)
		require.NoError(t, errors.Join(err, database.Close()))
	}

	require.NoError(t, compareCopies(t.Context(), layout, instances, 3))
	execute(instances[len(instances)-1].Name, callee, "UPDATE effects SET token = 0 WHERE rowid = 1")
	require.ErrorContains(t, compareCopies(t.Context(), layout, instances, 3), "expected 3 copies")

	// Each statement damages another call.
	var previousCount int64
	for _, damage := range []struct{ instance, statement string }{
		{callee, "INSERT INTO effects SELECT * FROM effects WHERE rowid = 1"},
		{callee, "DELETE FROM effects WHERE rowid = 2"},
		{callee, "UPDATE effects SET payload = x'00' WHERE rowid = 3"},
		{caller, "DELETE FROM bookings WHERE rowid = 20"},
	} {
		execute(damage.instance, damage.instance, damage.statement)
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
