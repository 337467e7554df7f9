// Command ratelimit measures a rate limit, a priority and a fairness key on six processes: three replicas each of a caller and a callee.
//
// One tenant's backlog goes to one instance of the callee, whose handler sends a request to a provider in this process. Single calls probe
// the time until their first request. A phase without faults is followed by one in which nodes are killed or paused. The command prints
// the figures, and fails if the provider has got too many requests in any second, or if a phase without pauses has missed a target.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	nodeCount      = 2 * replicaCount
	faultInterval  = 6 * time.Second
	warmUpDuration = 3 * time.Second
	requestTimeout = time.Minute
	pollInterval   = 10 * time.Millisecond

	minUtilization = 0.9
	maxStartDelay  = time.Second
)

var (
	limitCount      = flag.Int("limit", 100, "requests per second that the provider allows")
	instanceCount   = flag.Int("instances", 16, "instances of the callee")
	callerCount     = flag.Int("callers", 4, "instances of the caller")
	backlogCount    = flag.Int("backlog", 100_000, "calls of the first tenant")
	isSpread        = flag.Bool("spread", false, "spread the backlog over all instances of the callee")
	providerLatency = flag.Duration("provider-latency", 5*time.Millisecond, "time in which the provider answers")
	quietDuration   = flag.Duration("quiet", 20*time.Second, "duration of the phase without faults")
	faultDuration   = flag.Duration("faults", time.Minute, "duration of the phase with faults")
	hasOnlyKills    = flag.Bool("kills", false, "inject only kills, and check the targets under them too")
	probeInterval   = flag.Duration("probe-interval", 300*time.Millisecond, "time between probes, whose kinds alternate")
	printsFaults    = flag.Bool("print-faults", false, "print the requests and the slowest start after each fault")
	seed            = flag.Uint64("seed", 1, "selects the faults")
	parentPath      = flag.String("directory", "", "where the temporary directory is created")
)

type phaseFigures struct {
	RequestsPerSecond rateFigures `json:"requests_per_second"`
	// StartDelays has the times from the submission of each kind of probe to its first request.
	StartDelays map[string]delayFigures `json:"start_delays_ms"`
}

type delayFigures struct {
	Count  int   `json:"count"`
	Median int64 `json:"median"`
	P90    int64 `json:"p90"`
	Max    int64 `json:"max"`
}

type report struct {
	Quiet       phaseFigures   `json:"quiet"`
	UnderFaults phaseFigures   `json:"under_faults"`
	Faults      map[string]int `json:"faults"`
	// MaxRequests is the most in any second of the whole run.
	MaxRequests int `json:"max_requests"`
}

func main() {
	flag.Parse()
	run := runParent
	if process.IsChild() {
		process.ExitWithParent()
		run = runNode
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "ratelimit:", err)
		os.Exit(1)
	}
}

// fleet is the parent's view of the nodes. The callers come first.
type fleet struct {
	group                    process.Group
	directory                string
	providerAddress          string
	addresses, httpAddresses []string
	nodes                    [nodeCount]*process.Process
	provider                 provider
	faults                   []fault
	probes                   []probe
}

func runParent() (err error) {
	f := &fleet{provider: provider{firstTimes: map[string]time.Time{}}}
	if f.directory, err = os.MkdirTemp(*parentPath, "callkernel-ratelimit-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.directory)) }()
	addresses, release, err := loopback.ReserveAddresses(2 * nodeCount)
	if err != nil {
		return err
	}
	defer release()
	server := httptest.NewServer(&f.provider)
	defer server.Close()
	defer f.group.Close()
	f.providerAddress, f.addresses, f.httpAddresses = server.Listener.Addr().String(), addresses[:nodeCount], addresses[nodeCount:]
	for index := range nodeCount {
		if err := f.startNode(index); err != nil {
			return err
		}
	}
	result, err := f.measurePhases()
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(os.Stdout).Encode(result), result.checkTargets())
}

func (f *fleet) startNode(index int) (err error) {
	args := slices.Concat(os.Args[1:], []string{f.directory, strconv.Itoa(index), f.providerAddress, f.httpAddresses[index]}, f.addresses)
	f.nodes[index], err = f.group.Start(process.Spec{Args: args, Stderr: os.Stderr, Host: strconv.Itoa(index)})
	return err
}

// submit repeats a request at the callers in turn, as a client behind a load balancer does.
func (f *fleet) submit(kind, name string, attemptTimeout time.Duration) (err error) {
	for index, deadline := rand.IntN(replicaCount), time.Now().Add(requestTimeout); time.Now().Before(deadline); index++ {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		err = sendRequest(ctx, fmt.Sprintf("http://%s/?kind=%s&name=%s", f.httpAddresses[index%replicaCount], kind, name))
		if cancel(); err == nil {
			return nil
		}
		time.Sleep(pollInterval)
	}
	return fmt.Errorf("submit %s: %w", name, err)
}

func (f *fleet) measurePhases() (result report, err error) {
	for index := 0; index*callsPerTransaction < *backlogCount; index++ {
		if err := f.submit("backlog", fmt.Sprint("bulk", index), requestTimeout); err != nil {
			return result, err
		}
	}
	time.Sleep(warmUpDuration)
	if result.Quiet, err = f.measurePhase("quiet", *quietDuration); err != nil {
		return result, err
	}
	var faults sync.WaitGroup
	var faultErr error
	faults.Go(func() { result.Faults, faultErr = f.injectFaults() })
	result.UnderFaults, err = f.measurePhase("faults", *faultDuration)
	faults.Wait()
	if *printsFaults {
		f.printFaults()
	}
	result.MaxRequests = f.provider.measureRate(time.Time{}).Max
	return result, errors.Join(err, faultErr)
}

func (f *fleet) measurePhase(phase string, duration time.Duration) (figures phaseFigures, err error) {
	var probes sync.WaitGroup
	var mutex sync.Mutex
	start, delays := time.Now(), map[string][]time.Duration{}
	for number := 0; time.Since(start) < duration; number++ {
		kind := []string{probeUrgent, probeTenant, probeDefault}[number%3]
		probes.Go(func() {
			submittedAt := time.Now()
			delay, probeErr := f.runProbe(kind, fmt.Sprint(phase, number))
			mutex.Lock()
			defer mutex.Unlock()
			f.probes = append(f.probes, probe{kind, submittedAt, delay})
			delays[kind], err = append(delays[kind], delay), errors.Join(err, probeErr)
		})
		time.Sleep(*probeInterval)
	}
	figures.RequestsPerSecond, figures.StartDelays = f.provider.measureRate(start), map[string]delayFigures{}
	probes.Wait()
	for kind, sorted := range delays {
		slices.Sort(sorted)
		getMilliseconds := func(percent int) int64 { return sorted[(len(sorted)-1)*percent/100].Milliseconds() }
		figures.StartDelays[kind] = delayFigures{len(sorted), getMilliseconds(50), getMilliseconds(90), getMilliseconds(100)}
	}
	return figures, err
}

func (f *fleet) runProbe(kind, name string) (startDelay time.Duration, _ error) {
	start := time.Now()
	if err := f.submit(kind, name, maxStartDelay/2); err != nil {
		return 0, err
	}
	for ; time.Since(start) < requestTimeout; time.Sleep(pollInterval) {
		if arrival := f.provider.getFirstTime(name); !arrival.IsZero() {
			return arrival.Sub(start), nil
		}
	}
	return requestTimeout, fmt.Errorf("the %s call %s has not started within %s", kind, name, requestTimeout)
}

func (r *report) checkTargets() (err error) {
	if r.MaxRequests > *limitCount {
		err = fmt.Errorf("the provider got %d requests in one second; the limit is %d", r.MaxRequests, *limitCount)
	}
	if *hasOnlyKills {
		err = errors.Join(err, r.UnderFaults.checkTargets("under kills"))
	}
	return errors.Join(err, r.Quiet.checkTargets("without faults"))
}

func (p *phaseFigures) checkTargets(condition string) (err error) {
	if mean := p.RequestsPerSecond.Mean; mean < minUtilization*float64(*limitCount) {
		err = fmt.Errorf("%s, the provider got %.1f requests per second; the limit is %d", condition, mean, *limitCount)
	}
	for kind, delays := range p.StartDelays {
		if delays.Max > maxStartDelay.Milliseconds() {
			err = errors.Join(err, fmt.Errorf("%s, the probe %s started after %d ms; expected at most %s", condition, kind, delays.Max, maxStartDelay))
		}
	}
	return err
}
