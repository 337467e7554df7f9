// Package bench runs the benchmarks of "testbed bench": one process per instance under a fixed load,
// with every call checked, and a floor program under the same load.
//
// Releases are compared by these benchmarks, so their work must not change.
package bench

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	defaultDuration = 10 * time.Second
	payloadBytes    = 256
	// With these values of the Zipf distribution, the busiest routing key has 9% of the calls.
	keyCount    = 100_000
	keyExponent = 1.01
	// calleeServiceCount is the number of other services that an instance calls, if there are as many.
	calleeServiceCount = 2
)

// rateFactors make the open-loop rates of consecutive instances uneven. Their mean is 1.
var rateFactors = []float64{0.25, 1.75, 1, 0.25, 2.25, 0.5}

// benchmark defines a topology and its load.
type benchmark struct {
	instanceCount int
	// serviceWeights are the relative sizes of the services.
	serviceWeights []int
	// hasOneCaller leaves every instance but the first without load.
	hasOneCaller bool
	// alternatesWithFloor runs kernel and floor in alternating timeSlices. It requires closed loops.
	alternatesWithFloor bool
	// searchesCapacity scales the open loops to the highest rate that holds maxCapacityP99. Services then have multiples of
	// three instances, so that none needs further nodes.
	searchesCapacity bool
	warmup           time.Duration
	// duration replaces defaultDuration, unless it is 0.
	duration time.Duration
	load     load
}

var (
	sparseServiceWeights = []int{16, 12, 9, 7, 6, 4, 3, 3}
	sparseLoad           = load{CallsPerSecond: 56, CancelFraction: 0.05}
)

var benchmarks = map[string]benchmark{
	"dense": {
		instanceCount:  max(2, runtime.GOMAXPROCS(0)),
		serviceWeights: []int{1, 1},
		warmup:         4 * time.Second,
		load:           load{Concurrency: 256},
	},
	"sparse": {instanceCount: 60, serviceWeights: sparseServiceWeights, warmup: 6 * time.Second, load: sparseLoad},
	"capacity": {
		instanceCount: nodesPerCore * runtime.GOMAXPROCS(0), serviceWeights: sparseServiceWeights, searchesCapacity: true,
		warmup: 3 * time.Second, duration: 2 * time.Second, load: sparseLoad,
	},
	"latency": {
		instanceCount:       2,
		serviceWeights:      []int{1, 1},
		hasOneCaller:        true,
		alternatesWithFloor: true,
		warmup:              3 * time.Second,
		load:                load{Concurrency: 1},
	},
	"large-requests":  newLargeBenchmark(largeLoad{RequestPaddingBytes: largePaddingBytes}),
	"large-responses": newLargeBenchmark(largeLoad{ResponsePaddingBytes: largePaddingBytes}),
	"large-echoes":    newLargeBenchmark(largeLoad{RequestPaddingBytes: largePaddingBytes, ResponsePaddingBytes: largePaddingBytes}),
}

// ListNames returns the sorted names of the benchmarks.
func ListNames() []string { return slices.Sorted(maps.Keys(benchmarks)) }

func getBenchmark(name string) (benchmark, error) {
	found, ok := benchmarks[name]
	if !ok {
		return found, fmt.Errorf("unknown benchmark %q; expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	return found, nil
}

// buildTopology returns the instances and, by instance name, their loads.
func (b benchmark) buildTopology() ([]directory.Instance, map[string]load) {
	var weightedServices []string
	for index, weight := range b.serviceWeights {
		weightedServices = append(weightedServices, slices.Repeat([]string{fmt.Sprintf("service%d", index)}, weight)...)
	}
	instances := make([]directory.Instance, b.instanceCount)
	var services []string
	for index := range instances {
		position := index
		if b.searchesCapacity && len(instances) >= nodesPerCore {
			position -= index % 3
		}
		service := weightedServices[position*len(weightedServices)/len(instances)]
		instances[index] = directory.Instance{Name: fmt.Sprintf("%s-%d", service, index), Service: service}
		services = slices.Compact(append(services, service))
	}

	loads := map[string]load{}
	for index, instance := range instances {
		if b.hasOneCaller && index > 0 {
			break
		}
		own := b.load
		own.Seed = uint64(index + 1)
		own.CallsPerSecond *= rateFactors[index%len(rateFactors)]
		for offset := range min(calleeServiceCount, len(services)-1) {
			own.Services = append(own.Services, services[(slices.Index(services, instance.Service)+1+offset)%len(services)])
		}
		loads[instance.Name] = own
	}
	return instances, loads
}
