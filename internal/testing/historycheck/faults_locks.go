package main

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// lockReadTimeout is a multiple of the documented second in which nodes read a changed lock file.
const lockReadTimeout = 4 * time.Second

var lockFaults = faultSet{
	"missing_lock": func(ctx context.Context, i *injection) error { return i.ignoreLock(ctx, i.service, nil) },
	"stale_lock":   func(ctx context.Context, i *injection) error { return i.ignoreLock(ctx, history.West, i.staleLock) },
	"truncated_lock": func(ctx context.Context, i *injection) error {
		return i.ignoreLock(ctx, i.service, i.locks[i.service][:len(i.locks[i.service])/2])
	},
	"foreign_lock_of_peers": func(ctx context.Context, i *injection) error {
		other := history.GetOtherService(i.service)
		return i.replaceLock(i.own, other, i.buildForeignLock(other), i.buildRestarts(ctx))
	},
	"foreign_lock":                stopUnderForeignLock,
	"missing_lock_and_empty_disk": func(ctx context.Context, i *injection) error { return i.emptyDiskUnderLock(ctx, i.service, nil) },
	"stale_lock_and_empty_disk": func(ctx context.Context, i *injection) error {
		return i.emptyDiskUnderLock(ctx, history.West, i.staleLock)
	},
	"foreign_lock_and_empty_disk":    emptyDiskUnderForeignLock,
	"init_repeated_after_empty_disk": repeatInit,
}

var lockIDPattern = regexp.MustCompile(`(?m)^id: .*$`)

// buildForeignLock returns the lock that another deployment of service would have.
func (i *injection) buildForeignLock(service string) []byte {
	return lockIDPattern.ReplaceAll(i.locks[service], fmt.Appendf(nil, "id: f%015x", i.random.Uint64()>>4))
}

// replaceLock gives hosts content as the lock of service while step runs.
func (i *injection) replaceLock(hosts []*host, service string, content []byte, step func() error) error {
	return runSteps(func() error { return i.writeLocks(hosts, service, content) }, step,
		func() error { return i.writeLocks(hosts, service, i.locks[service]) })
}

// buildRestarts returns the step that restarts the service, which must then become ready.
func (i *injection) buildRestarts(ctx context.Context) func() error {
	return func() error {
		return runSteps(i.buildReads(ctx, 1500*time.Millisecond, 2*time.Second), func() error { return i.killNodes(ctx, i.own) },
			func() error { return i.waitUntilReady(ctx, i.own) }, i.buildReads(ctx, time.Second, 2*time.Second))
	}
}

// ignoreLock gives every host a file that has no effect on a node that has accepted a lock.
func (i *injection) ignoreLock(ctx context.Context, service string, content []byte) error {
	return i.replaceLock(i.hosts, service, content, i.buildRestarts(ctx))
}

func stopUnderForeignLock(ctx context.Context, i *injection) error {
	return i.replaceLock(i.own, i.service, i.buildForeignLock(i.service), func() error {
		return runSteps(func() error { return sleep(ctx, lockReadTimeout) }, i.buildOutage(i.own, func() error {
			return runSteps(i.buildReads(ctx, time.Second, 2*time.Second), func() error { return i.killNodes(ctx, i.own) },
				i.buildReads(ctx, 4*time.Second, 5*time.Second))
		}))
	})
}

func (i *injection) emptyDiskUnderLock(ctx context.Context, service string, content []byte) error {
	return i.replaceLock(i.victim, service, content, func() error {
		return runSteps(func() error { return emptyDisk(ctx, i) }, i.buildReads(ctx, 3*time.Second, 5*time.Second))
	})
}

func emptyDiskUnderForeignLock(ctx context.Context, i *injection) error {
	return i.emptyDiskUnderLock(ctx, i.service, i.buildForeignLock(i.service))
}

// repeatInit is a deploy script that runs "init" while a node is empty. That must change no lock.
func repeatInit(ctx context.Context, i *injection) error {
	lock := string(i.locks[i.service])
	if err := runSteps(func() error { return emptyDisk(ctx, i) }, func() error { return i.initServices(ctx) }); err != nil {
		return err
	}
	if repeated := string(i.locks[i.service]); repeated != lock {
		return fmt.Errorf("a repeated init has changed the lock from %q to %q", lock, repeated)
	}
	return nil
}
