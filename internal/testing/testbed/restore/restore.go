// Package restore is the testbed's scenario "restore". Under load and failovers, a service with an archive gets a mistaken DELETE and its
// repair, and then loses every disk and is restored. The operator's steps use the code of the callkernel command. What the clients have
// seen is compared with the rows and with the restore's report.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	defaultDuration = time.Minute
	// finishTimeout is how long the operator's steps and the last calls may outlast the load.
	finishTimeout = 3 * time.Minute
	// The DELETE and the loss of the disks happen at these shares of the load.
	deleteShare, lossShare = 0.3, 0.65
	maxFaultInterval       = 3 * time.Second
	maxDowntime            = time.Second
	// pauseDuration outlasts the takeover from a silent node.
	pauseDuration = 2500 * time.Millisecond
)

// Options configures a run.
type Options struct {
	Seed uint64
	// Duration is the length of the load. Default: one minute.
	Duration time.Duration
	// DataDirectory exists and is empty.
	DataDirectory string
	Progress      io.Writer
}

type run struct {
	Options

	fleet      fleet
	clients    *clients
	lagMonitor lagMonitor
	random     *rand.Rand
	startTime  time.Time
	faultCount int
	loss       loss
	report     Report
}

// Run runs the scenario. The executable must pass the argument after ChildCommand to RunChild.
func Run(ctx context.Context, options Options) (*Report, error) {
	options.Duration = cmp.Or(options.Duration, defaultDuration)
	ctx, cancel := context.WithTimeout(ctx, options.Duration+finishTimeout)
	defer cancel()
	r := &run{Options: options, random: rand.New(rand.NewPCG(options.Seed, 2))}
	defer r.fleet.close()
	if err := r.fleet.deploy(ctx, deployment.Layout(options.DataDirectory), r.getPath("archive")); err != nil {
		return nil, err
	}
	if err := r.fleet.waitUntilReplicated(ctx); err != nil {
		return nil, err
	}
	r.clients, r.startTime = newClients(options.Seed, options.Duration, r.fleet.members[shopService]), time.Now()
	defer r.clients.httpClient.CloseIdleConnections()
	group, groupCtx := errgroup.WithContext(ctx)
	ledgerInstances := r.fleet.ledger
	group.Go(func() error { return r.clients.applyLoad(groupCtx, r.startTime) })
	group.Go(func() error { return r.monitorLag(groupCtx, ledgerInstances) })
	group.Go(func() error { return r.followTimeline(groupCtx) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	elapsed := time.Since(r.startTime)
	if err := cmp.Or(r.fleet.connectOperator(ctx), r.auditRows(ctx)); err != nil {
		return nil, err
	}
	r.fleet.group.Close()
	r.completeReport(elapsed)
	return &r.report, nil
}

func (r *run) getPath(name string) string { return filepath.Join(r.DataDirectory, name) }

func (r *run) printProgress(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%5.1f s  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) followTimeline(ctx context.Context) error {
	for _, phase := range []struct {
		name     string
		endShare float64
		finish   func(context.Context) error
	}{
		{"repair", deleteShare, r.deleteAndRepair},
		{"restore", lossShare, r.destroyAndRestore},
		{"end of the load", 1, r.fleet.waitUntilReplicated},
	} {
		err := r.injectFaults(ctx, r.startTime.Add(time.Duration(phase.endShare*float64(r.Duration))))
		if err == nil {
			err = phase.finish(ctx)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return nil
}

// injectFaults injects one fault after another until end, and at least one. Of four, two kill a node of the ledger, one pauses one, and one
// kills a node of the shop.
func (r *run) injectFaults(ctx context.Context, end time.Time) (err error) {
	for isFirst := true; err == nil && (isFirst || time.Now().Before(end)); isFirst = false {
		process.Sleep(ctx, min(r.drawDuration(maxFaultInterval), time.Until(end)))
		switch r.faultCount++; r.faultCount % 4 {
		case 0:
			err = r.killNode(ctx, shopService)
		case 2:
			err = r.pauseNode(ctx, ledgerService)
		default:
			err = r.killNode(ctx, ledgerService)
		}
	}
	return err
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *run) killNode(ctx context.Context, service string) error {
	m := r.fleet.members[service][r.random.IntN(nodesPerService)]
	r.printProgress("kill of %s", m.Name)
	r.report.Kills++
	m.process.Kill()
	process.Sleep(ctx, r.drawDuration(maxDowntime))
	if err := r.fleet.startMember(m); err != nil {
		return err
	}
	return r.fleet.waitUntilReplicated(ctx)
}

func (r *run) pauseNode(ctx context.Context, service string) error {
	m := r.fleet.members[service][r.random.IntN(nodesPerService)]
	r.printProgress("pause of %s", m.Name)
	r.report.Pauses++
	m.process.Pause()
	process.Sleep(ctx, pauseDuration)
	m.process.Resume()
	return errors.Join(ctx.Err(), r.fleet.waitUntilReplicated(ctx))
}
