// Package freight runs the freight example as separate processes under kills, pauses, message faults, a
// rolling restart and cancels, and audits its databases.
package freight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	defaultDuration = 40 * time.Second
	// finishTimeout is how long the bookings and their compensations may outlast the load.
	finishTimeout = 3 * time.Minute
	faultInterval = time.Second
	maxDowntime   = time.Second
	// pauseDuration outlasts the takeover from a silent node.
	pauseDuration = 3 * time.Second
)

// Options configures a run.
type Options struct {
	Seed uint64
	// Duration is the length of the load. Default: 40 seconds, which makes about 21,000 bookings.
	Duration time.Duration
	// Replicas is the number of copies of each database.
	Replicas int
	// DataDirectory exists and is empty.
	DataDirectory string
	Progress      io.Writer
}

type run struct {
	Options
	fleet     fleet
	customers []*customer

	finishedCount, killCount, restartCount, pauseCount atomic.Int64
}

// Run runs the scenario. The executable must pass the argument after ChildCommand to RunChild.
// After a timeout, Run returns both a report and an error.
func Run(ctx context.Context, options Options) (*Report, error) {
	if _, err := exec.LookPath("curl"); err != nil {
		return nil, fmt.Errorf("the shell client needs curl: %w", err)
	}
	options.Duration = cmp.Or(options.Duration, defaultDuration)
	ctx, cancel := context.WithTimeout(ctx, options.Duration+finishTimeout)
	defer cancel()
	r := &run{Options: options}
	defer r.fleet.close()
	if err := r.fleet.deploy(ctx, deployment.Layout(options.DataDirectory), options.Seed, options.Replicas); err != nil {
		return nil, err
	}
	r.customers = planCustomers(options.Seed, options.Duration, r.fleet.apiAddresses)

	start := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injectFaults(groupCtx, start) })
	group.Go(func() error { return r.applyLoad(groupCtx, start) })
	r.printProgress(groupCtx, start)
	err := group.Wait()
	elapsed := time.Since(start)
	if err == nil {
		err = r.fleet.drainAndStop(ctx)
	} else {
		r.fleet.locateInstances()
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, err
	}

	r.fleet.group.Close()
	result, reportErr := r.buildReport(context.WithoutCancel(ctx), start, elapsed)
	return result, errors.Join(err, reportErr)
}

func (r *run) applyLoad(ctx context.Context, start time.Time) error {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxActiveCustomers}}
	defer client.CloseIdleConnections()
	var group errgroup.Group
	group.SetLimit(maxActiveCustomers)
	for _, c := range r.customers {
		process.Sleep(ctx, c.startOffset-time.Since(start))
		group.Go(func() error {
			c.placeOrder(ctx, client)
			c.duration = time.Since(start) - c.startOffset
			r.finishedCount.Add(1)
			return ctx.Err()
		})
	}
	return group.Wait()
}

// injectFaults restarts one process after another, in rounds over all of them. Every third round,
// from the second, is a rolling restart by SIGTERM. The others use SIGKILL. With replicas, each node of payments is
// paused before its kill, so that its charges race with the OnAbort of its successor.
func (r *run) injectFaults(ctx context.Context, start time.Time) error {
	random := rand.New(rand.NewPCG(r.Seed, 2))
	// A short run still has a round of each kind.
	scale := min(1, r.Duration.Seconds()/defaultDuration.Seconds())
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(scale * random.Float64() * float64(limit))
	}
	for round := 0; round < 2 || time.Since(start) < r.Duration; round++ {
		isGraceful, count := false, &r.killCount
		if round%3 == 1 {
			isGraceful, count = true, &r.restartCount
		}
		for _, index := range random.Perm(len(r.fleet.members)) {
			m := r.fleet.members[index]
			hasDurationElapsed := round >= 2 && time.Since(start) >= r.Duration
			if hasDurationElapsed || (isGraceful && m.service == providerName) {
				continue
			}
			if m.service == "payments" && !isGraceful && r.Replicas > 1 {
				r.pauseCount.Add(1)
				if err := r.fleet.pauseMember(ctx, m, time.Duration(scale*float64(pauseDuration))); err != nil {
					return err
				}
			}
			process.Sleep(ctx, drawDuration(faultInterval))
			if err := r.fleet.restartMember(ctx, m, isGraceful, drawDuration(maxDowntime)); err != nil {
				return err
			}
			count.Add(1)
		}
	}
	return nil
}

// printProgress returns when every customer has finished or ctx ends.
func (r *run) printProgress(ctx context.Context, start time.Time) {
	for ctx.Err() == nil && r.finishedCount.Load() < int64(len(r.customers)) {
		process.Sleep(ctx, time.Second)
		fmt.Fprintf(r.Progress, "%4.0f s  %d of %d bookings finished, %d kills, %d graceful restarts\n",
			time.Since(start).Seconds(), r.finishedCount.Load(), len(r.customers), r.killCount.Load(), r.restartCount.Load())
	}
}
