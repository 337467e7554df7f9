package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// injector injects a fault and ends it. None destroys more than one disk of a service.
type injector func(context.Context, *injection) error

// faultSet maps the names of faults to their injectors.
type faultSet map[string]injector

// injection is one fault of one service, all of whose nodes were ready at its start.
type injection struct {
	*cluster
	random  *rand.Rand
	service string
	// own has the hosts of the service in random order. It is victim followed by siblings. peers has those of the other service.
	own, victim, siblings, peers []*host
}

func (c *cluster) injectFault(ctx context.Context, random *rand.Rand, name string, inject injector, service string) error {
	own := c.listHosts(service)
	random.Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
	fault := history.Fault{Name: name, Service: service, Start: history.Now()}
	log.Printf("%d: %s of %s", fault.Start, name, own[0].Name)
	err := inject(ctx, &injection{
		cluster: c, random: random, service: service, own: own, victim: own[:1], siblings: own[1:], peers: c.listHosts(history.GetOtherService(service)),
	})
	fault.End = history.Now()
	c.recorder.update(func(record *history.Record) { record.Faults = append(record.Faults, fault) })
	if err == nil {
		err = c.waitUntilReady(ctx, own)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", name, own[0].Name, err)
	}
	return sleep(ctx, drawDuration(random, 0, 2*time.Second))
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// buildStep returns the step that applies a function to all of hosts at once.
func buildStep(hosts []*host, apply func(*host) error) func() error {
	return func() error { return applyToHosts(hosts, apply) }
}

// buildReads returns the step that reads the outcomes that are the latest at its start, for a random time between the limits.
func (i *injection) buildReads(ctx context.Context, minimum, maximum time.Duration) func() error {
	return func() error {
		return i.load.readOutcomes(ctx, i.load.listRecentOutcomes(i.service), drawDuration(i.random, minimum, maximum))
	}
}

// buildOutage returns the step that runs step, and records that hosts must commit nothing meanwhile.
func (i *injection) buildOutage(hosts []*host, step func() error) func() error {
	return func() error {
		outage := history.Outage{Service: i.service, IsServiceWide: len(hosts) == len(i.own), Start: history.Now()}
		for _, h := range hosts {
			outage.Nodes = append(outage.Nodes, h.Name)
		}
		err := step()
		outage.End = history.Now()
		i.recorder.update(func(record *history.Record) { record.Outages = append(record.Outages, outage) })
		return err
	}
}

func (c *cluster) listOtherHosts(excluded []*host) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return slices.Contains(excluded, h) })
}
