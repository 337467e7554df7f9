package main

import (
	"context"
	"errors"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const upgradeScenario = "upgrade"

type scenario struct {
	faults []faultSet
	// isConcurrent gives each service its own sequence of faults, so that those of callers and callees overlap.
	isConcurrent bool
	// retention is 0 for the default, under which no call may expire.
	retention time.Duration
}

var scenarios = map[string]scenario{
	"processes":     {faults: []faultSet{processFaults}},
	"network":       {faults: []faultSet{networkFaults, slowFaults}},
	"disks":         {faults: []faultSet{diskFaults}, isConcurrent: true},
	"locks":         {faults: []faultSet{lockFaults}},
	"early-results": {faults: []faultSet{earlyResultFaults}},
	"overlap":       {faults: []faultSet{processFaults, networkFaults, slowFaults, diskFaults}, isConcurrent: true},
	"retention":     {faults: []faultSet{lateDuplicateFaults, earlyResultFaults}, retention: time.Second},
	"long-outages":  {faults: []faultSet{longFaults}, isConcurrent: true},
	"rapid":         {faults: []faultSet{rapidFaults}, isConcurrent: true},
	upgradeScenario: {},
}

// runScenario runs in new namespaces, and writes the record. After an error, that lacks the final rows.
func runScenario(ctx context.Context, settings options, name string) error {
	c := &cluster{options: settings, directory: filepath.Join(settings.outputDirectory, name)}
	c.load = &load{cluster: c, recentOutcomes: map[string][]outcome{}}
	c.recorder.record.HasShortRetention = scenarios[name].retention > 0
	if err := os.Mkdir(c.directory, 0o700); err != nil {
		return err
	}
	logFile, err := os.Create(c.getPath("driver.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	log.SetOutput(logFile)
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if err := c.createHosts(ctx, scenarios[name].retention); err != nil {
		return err
	}
	createServices, injectFaults := c.createServices, func(ctx context.Context) error { return c.injectFaults(ctx, scenarios[name]) }
	if name == upgradeScenario {
		createServices, injectFaults = c.createOldServices, c.upgradeServices
	}
	if err := createServices(ctx); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx, c.hosts); err != nil {
		return err
	}
	ordersDone := make(chan struct{})
	clientCtx, stopClients := context.WithCancel(ctx)
	defer stopClients()
	c.load.clients.Go(func() { c.load.startOrders(clientCtx, ordersDone) })
	err = errors.Join(sleep(ctx, 2*time.Second), injectFaults(clientCtx), sleep(ctx, 2*time.Second))
	close(ordersDone)
	if err == nil {
		err = c.collectFinalState(ctx, stopClients)
	}
	return errors.Join(err, c.recorder.writeRecord(c.getPath(recordName), c.hosts[0].EventPath))
}

// injectFaults injects the faults of plan in random order until c.duration has passed, and each of them at least once.
func (c *cluster) injectFaults(ctx context.Context, plan scenario) error {
	faults := faultSet{}
	for _, set := range plan.faults {
		maps.Copy(faults, set)
	}
	sequences := [][]string{services}
	if plan.isConcurrent {
		sequences = [][]string{{history.East}, {history.West}}
	}
	end := time.Now().Add(c.duration)
	group, groupCtx := errgroup.WithContext(ctx)
	for index, targets := range sequences {
		random, names := rand.New(rand.NewPCG(c.seed, uint64(1+index))), slices.Sorted(maps.Keys(faults))
		group.Go(func() error {
			for count := 0; groupCtx.Err() == nil && (count < len(names) || time.Now().Before(end)); count++ {
				if count%len(names) == 0 {
					random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
				}
				name := names[count%len(names)]
				if err := c.injectFault(ctx, random, name, faults[name], targets[random.IntN(len(targets))]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
