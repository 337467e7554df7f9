package main

import (
	"context"
	"errors"
	"slices"
	"time"
)

var networkFaults = faultSet{
	"isolate": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, cutLinks(i.victim, i.listOtherHosts(i.victim)), i.victim)
	},
	"isolate_from_siblings": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, cutLinks(i.victim, i.siblings), i.victim)
	},
	"isolate_all": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, dropPackets(i.own, i.own, 100), i.own)
	},
	"one_way_output": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, dropPackets(i.victim, i.listOtherHosts(i.victim), 100), i.victim)
	},
	"one_way_input": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, dropPackets(i.listOtherHosts(i.victim), i.victim, 100), i.victim)
	},
	"split_services": func(ctx context.Context, i *injection) error { return i.partition(ctx, cutLinks(i.own, i.peers), nil) },
	"one_way_services": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, dropPackets(i.own, i.peers, 100), nil)
	},
	"random_links": cutRandomLinks,
	"packet_loss": func(ctx context.Context, i *injection) error {
		return i.partition(ctx, dropPackets(i.own, i.hosts, 2+i.random.IntN(20)), nil)
	},
}

var slowFaults = faultSet{
	"slow_link": throttleLink,
	"slow_cpu": func(ctx context.Context, i *injection) error {
		return i.stallRepeatedly(ctx, i.victim[0].pause, i.victim[0].resume)
	},
	"slow_disk": func(ctx context.Context, i *injection) error {
		buildCommand := func(option string) func() error {
			return func() error {
				return runCommands(context.WithoutCancel(ctx), []string{"fsfreeze", option, i.victim[0].disk.MountPath})
			}
		}
		return i.stallRepeatedly(ctx, buildCommand("--freeze"), buildCommand("--unfreeze"))
	},
}

// partition applies rules for a few seconds, in which minority must commit nothing.
func (i *injection) partition(ctx context.Context, rules []string, minority []*host) error {
	return i.network.runWithRules(ctx, rules, i.buildOutage(minority, i.buildReads(ctx, time.Second, 6*time.Second)))
}

func cutRandomLinks(ctx context.Context, i *injection) error {
	var rules []string
	for source := range slices.Chunk(i.own, 1) {
		for destination := range slices.Chunk(i.hosts, 1) {
			if hasChance(i.random, 25) {
				rules = append(rules, dropPackets(source, destination, 100)...)
			}
		}
	}
	return i.partition(ctx, rules, nil)
}

func throttleLink(ctx context.Context, i *injection) error {
	name := i.victim[0].Name
	return runSteps(
		func() error {
			return runCommands(ctx, []string{"tc", "qdisc", "add", "dev", name, "root", "tbf", "rate", "1mbit", "burst", "16k", "latency", "500ms"})
		},
		i.buildReads(ctx, 4*time.Second, 8*time.Second),
		func() error { return runCommands(ctx, []string{"tc", "qdisc", "del", "dev", name, "root"}) })
}

// stallRepeatedly lets the victim work for about a tenth of 6 seconds.
func (i *injection) stallRepeatedly(ctx context.Context, stall, resume func() error) error {
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); {
		if err := stall(); err != nil {
			return err
		}
		if err := errors.Join(i.buildReads(ctx, 50*time.Millisecond, 500*time.Millisecond)(), resume(), sleep(ctx, 30*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
