package main

import (
	"context"
	"time"
)

var diskFaults = faultSet{
	"power_loss": func(ctx context.Context, i *injection) error {
		return i.cutPower(ctx, i.victim, i.buildReads(ctx, 0, 3*time.Second))
	},
	"power_loss_majority": func(ctx context.Context, i *injection) error {
		return i.cutPower(ctx, i.siblings, i.buildReads(ctx, 0, 2*time.Second))
	},
	"power_loss_all": func(ctx context.Context, i *injection) error {
		return i.cutPower(ctx, i.own, i.buildReads(ctx, 0, time.Second))
	},
	"old_disk":   rollBackDisk,
	"empty_disk": emptyDisk,
	"old_disk_in_stale_majority": func(ctx context.Context, i *injection) error {
		snapshotPath, err := takeSnapshot(ctx, i.victim[0])
		if err != nil {
			return err
		}
		return i.offerStaleMajority(ctx, func() error { return restoreSnapshot(i.victim[0], snapshotPath, hasChance(i.random, 50)) })
	},
	"empty_disk_in_stale_majority": func(ctx context.Context, i *injection) error {
		return i.offerStaleMajority(ctx, func() error { return i.victim[0].loseDisk(ctx) })
	},
}

// cutPower silences hosts first, so that their peers see no closed connection. It starts them again after whileDown.
func (c *cluster) cutPower(ctx context.Context, hosts []*host, whileDown func() error) error {
	err := c.network.runWithRules(ctx, cutLinks(hosts, c.hosts), func() error {
		return runSteps(buildStep(hosts, func(h *host) error { return h.loseMemory(ctx) }), whileDown)
	})
	if err != nil {
		return err
	}
	return applyToHosts(hosts, (*host).start)
}

func takeSnapshot(ctx context.Context, h *host) (path string, _ error) {
	path = h.disk.ImagePath + ".snapshot"
	return path, runSteps(h.pause, func() error { return h.disk.CopyImage(ctx, path) }, h.resume)
}

// restoreSnapshot kills the node and rolls its disk back. Without a reboot, its restart proof is of the later disk.
func restoreSnapshot(h *host, path string, reboots bool) error {
	if err := runSteps(h.kill, func() error { return h.disk.ReplaceImage(path) }); err != nil || !reboots {
		return err
	}
	return h.disk.DeleteRestartProof()
}

func rollBackDisk(ctx context.Context, i *injection) error {
	h := i.victim[0]
	snapshotPath, err := takeSnapshot(ctx, h)
	if err != nil {
		return err
	}
	return runSteps(i.buildReads(ctx, 2*time.Second, 8*time.Second), func() error { return restoreSnapshot(h, snapshotPath, hasChance(i.random, 50)) },
		h.start, i.buildReads(ctx, time.Second, 2*time.Second))
}

func emptyDisk(ctx context.Context, i *injection) error {
	h := i.victim[0]
	return runSteps(func() error { return h.loseDisk(ctx) }, i.buildReads(ctx, 0, 2*time.Second), h.start, i.buildReads(ctx, 0, time.Second))
}

// offerStaleMajority lets one sibling miss some commits, and then lets it reach only the victim, which has lost them with its disk.
// The two are a majority of voters that lacks confirmed commits, so the instance must wait for the third.
func (i *injection) offerStaleMajority(ctx context.Context, damageVictim func() error) error {
	stale, current := i.siblings[:1], i.siblings[1:]
	return runSteps(
		func() error {
			return i.network.runWithRules(ctx, cutLinks(stale, i.own), func() error {
				return runSteps(i.buildReads(ctx, 3*time.Second, 4*time.Second), buildStep(current, (*host).pause), damageVictim)
			})
		},
		i.victim[0].start, i.buildReads(ctx, 4*time.Second, 6*time.Second), buildStep(current, (*host).resume))
}
