package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const rapidFaultsDuration = 15 * time.Second

var rapidFaults = faultSet{"rapid_faults": injectRapidFaults}

// injectRapidFaults gives each host its own sequence of short faults, none of which waits for a recovery or loses a disk.
func injectRapidFaults(ctx context.Context, i *injection) error {
	var group errgroup.Group
	end := time.Now().Add(rapidFaultsDuration)
	for index := range i.own {
		single := *i
		single.victim, single.random = i.own[index:index+1], rand.New(rand.NewPCG(i.random.Uint64(), 0))
		group.Go(func() error {
			for time.Now().Before(end) {
				if err := runSteps(single.buildWait(ctx, 0, 4*time.Second), func() error { return single.injectShortFault(ctx) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (i *injection) injectShortFault(ctx context.Context) error {
	h, readOutcomes := i.victim[0], i.buildReads(ctx, 50*time.Millisecond, 2*time.Second)
	others := slices.DeleteFunc(i.listOtherHosts(i.victim), func(*host) bool { return hasChance(i.random, 40) })
	switch i.random.IntN(6) {
	case 0:
		return runSteps(h.kill, i.buildReads(ctx, 0, 500*time.Millisecond), h.start)
	case 1:
		return runSteps(h.pause, readOutcomes, h.resume)
	case 2:
		return i.cutPower(ctx, i.victim, func() error { return nil })
	case 3:
		return i.network.runWithRules(ctx, dropPackets(i.victim, others, 100), readOutcomes)
	case 4:
		return i.network.runWithRules(ctx, dropPackets(others, i.victim, 100), readOutcomes)
	default:
		return i.network.runWithRules(ctx, cutLinks(i.victim, i.own), readOutcomes)
	}
}
