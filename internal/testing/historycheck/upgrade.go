package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// release is what a deploy gives a node.
type release struct {
	faultName      string
	executable     string
	keepOldFormats bool
}

// rollouts is the procedure of the changelog, with a rollback of every node before the format gate opens.
var rollouts = []release{
	{"upgrade_with_old_formats", currentExecutable, true},
	{"rollback", oldExecutable, false},
	{"upgrade", currentExecutable, false},
}

func (c *cluster) createOldServices(context.Context) error {
	for _, h := range c.hosts {
		h.executable = filepath.Join(c.outputDirectory, oldExecutable)
	}
	return c.startHosts(c.hosts)
}

// upgradeServices restarts the nodes of both services in a random order, with faults in between. It ignores c.duration.
func (c *cluster) upgradeServices(ctx context.Context) error {
	random := rand.New(rand.NewPCG(c.seed, 1))
	if err := runSteps(func() error { return sleep(ctx, 5*time.Second) }, func() error { return c.initServices(ctx) }); err != nil {
		return err
	}
	faults := faultSet{
		"kill_all": processFaults["kill_all"], "pause": processFaults["pause"], "isolate": networkFaults["isolate"], "power_loss": diskFaults["power_loss"],
	}
	for _, rollout := range rollouts {
		for _, index := range random.Perm(len(c.hosts)) {
			h := c.hosts[index]
			err := c.injectFault(ctx, random, rollout.faultName, func(ctx context.Context, i *injection) error {
				return i.deployRelease(ctx, h, rollout)
			}, h.Service)
			if err == nil && hasChance(random, 50) {
				err = c.injectAnyFault(ctx, random, faults)
			}
			if err != nil {
				return err
			}
		}
	}
	for range 3 {
		if err := c.injectAnyFault(ctx, random, earlyResultFaults); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) injectAnyFault(ctx context.Context, random *rand.Rand, faults faultSet) error {
	name := slices.Sorted(maps.Keys(faults))[random.IntN(len(faults))]
	return c.injectFault(ctx, random, name, faults[name], services[random.IntN(len(services))])
}

func (i *injection) deployRelease(ctx context.Context, h *host, next release) error {
	signal := syscall.SIGTERM
	if hasChance(i.random, 40) {
		signal = syscall.SIGKILL
	}
	if err := h.stop(signal); err != nil {
		return err
	}
	h.executable, h.KeepOldFormats = filepath.Join(i.outputDirectory, next.executable), next.keepOldFormats
	return runSteps(h.start, i.buildReads(ctx, time.Second, 2*time.Second))
}
