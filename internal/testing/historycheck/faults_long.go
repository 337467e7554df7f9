package main

import (
	"context"
	"time"
)

// longFaults last until the other nodes have replaced the victim's replicas or demoted them. It then returns with an outdated disk.
var longFaults = faultSet{
	"long_crash": func(ctx context.Context, i *injection) error {
		return runSteps(i.victim[0].kill, i.buildWait(ctx, 20*time.Second, 30*time.Second), i.victim[0].start,
			func() error { return killNodesInTurn(ctx, i) })
	},
	"long_power_loss_and_old_disk": func(ctx context.Context, i *injection) error {
		snapshotPath, err := takeSnapshot(ctx, i.victim[0])
		if err != nil {
			return err
		}
		return runSteps(i.buildWait(ctx, 2*time.Second, 4*time.Second), func() error {
			return i.cutPower(ctx, i.victim, func() error {
				return runSteps(func() error { return restoreSnapshot(i.victim[0], snapshotPath, true) }, i.buildWait(ctx, 60*time.Second, 70*time.Second))
			})
		})
	},
	"long_isolation": func(ctx context.Context, i *injection) error {
		return i.network.runWithRules(ctx, cutLinks(i.victim, i.hosts), i.buildOutage(i.victim, i.buildWait(ctx, 60*time.Second, 70*time.Second)))
	},
}

func (i *injection) buildWait(ctx context.Context, minimum, maximum time.Duration) func() error {
	return func() error { return sleep(ctx, drawDuration(i.random, minimum, maximum)) }
}
