package callkerneltest

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const defaultSeedCount = 100

// Options configures [Run] and [FindFailure]. The zero value runs seeds 1 to 100 with faults.
type Options struct {
	// Seeds is the number of simulations. Default: 100.
	Seeds int
	// FirstSeed is the seed of the first simulation. Default: 1.
	FirstSeed uint64
	// NoFaults disables the seeded faults. Seeds still differ in their interleavings.
	NoFaults bool
	// Parallel makes Run use parallel subtests, so seeds must not share mutable state.
	Parallel bool
	// Trace adds every message and kernel log record to the timeline that a failure prints.
	Trace bool
	// RequireRoutingKeys treats each service of several instances as keyed, so that it refuses a call without a routing key.
	RequireRoutingKeys bool
	// Configure, if set, changes each instance's configuration, for example its Retention.
	Configure func(config *callkernel.Config)
	// ConfigureNode is Configure for the nodes of [Simulation.AddService].
	ConfigureNode func(config *callkernel.NodeConfig)
}

// Scenario is the body of a simulated test. It must report failures to its own t.
type Scenario = func(t testing.TB, sim *Simulation)

// Run runs scenario once per seed, each as the subtest "seed=N". It skips the remaining seeds after
// a failure, which prints the injected faults and the command that reruns the seed.
func Run(t *testing.T, options Options, scenario Scenario) {
	t.Helper()
	for _, seed := range options.listSeeds(t) {
		hasFailed := t.Failed
		passed := t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if options.Parallel {
				t.Parallel()
				if hasFailed() {
					t.Skip("another seed has failed")
				}
			}
			if timeline := runSeed(t, options, seed, scenario); t.Failed() {
				t.Logf("timeline in virtual seconds:\n%s\nrerun this seed with: go test -run '%s'", timeline, buildRunPattern(t.Name()))
			}
		})
		if !passed {
			return
		}
	}
}

// FindFailure runs the seeds in order and returns the first that fails, with its failure messages. It
// does not fail t. Use it to prove that a scenario detects a deliberately wrong handler.
func FindFailure(t testing.TB, options Options, scenario Scenario) (seed uint64, message string, found bool) {
	t.Helper()
	for _, seed := range options.listSeeds(t) {
		recorder := &failureRecorder{TB: t}
		runSeed(recorder, options, seed, scenario)
		if recorder.runCleanups(); recorder.Failed() {
			return seed, recorder.output.String(), true
		}
	}
	return 0, "", false
}

func (o *Options) listSeeds(t testing.TB) []uint64 {
	t.Helper()
	if o.Seeds < 0 {
		t.Fatalf("Options.Seeds is negative: %d", o.Seeds)
	}
	seeds := make([]uint64, cmp.Or(o.Seeds, defaultSeedCount))
	for index := range seeds {
		seeds[index] = cmp.Or(o.FirstSeed, 1) + uint64(index)
	}
	return seeds
}

func runSeed(t testing.TB, options Options, seed uint64, scenario Scenario) (timeline string) {
	var entries strings.Builder
	sim := newSimulation(t, options, seed, func(entry world.TraceEntry) {
		if options.Trace || entry.Topic == world.TopicFault {
			fmt.Fprintln(&entries, entry)
		}
	})
	err := cmp.Or(sim.cluster.Run(func() { scenario(t, sim) }), sim.cluster.Close())
	// FailNow and SkipNow exit the goroutine after they have reported their reason.
	if isReported := errors.Is(err, world.ErrGoexit) && (t.Failed() || t.Skipped()); err != nil && !isReported {
		t.Error(err)
	}
	return entries.String()
}

// buildRunPattern returns the argument of go test -run that selects exactly the test named testName,
// for use between single quotes in a shell.
func buildRunPattern(testName string) string {
	return "^" + strings.NewReplacer("/", "$/^", "'", `'\''`).Replace(regexp.QuoteMeta(testName)) + "$"
}
