package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
)

const (
	statsInterval = 100 * time.Millisecond
	// firstTakeoverNumber exceeds the Process of any instance from Open, which a takeover can follow in an upgrade.
	firstTakeoverNumber = 1000
	// Every node submits the call of each submissionInterval, and again after resubmissionDelay.
	submissionInterval, resubmissionDelay = 40 * time.Millisecond, 3 * time.Second
)

func (a *application) runNode(ctx context.Context, directory *callkernel.Directory) error {
	config := callkernel.NodeConfig{
		Service: serviceName,
		Name:    a.Name, DataDirectory: filepath.Dir(a.DatabasePath), Directory: directory, ListenAddress: a.ListenAddress, TLS: &a.TLS,
		Retention: a.Retention, IdempotencyKeyRetention: a.KeyRetention, SchemaVersion: a.SchemaVersion, Setup: a.setUpInstance,
	}
	declareResultHooks(&config)
	if a.ResolverAddress != "" {
		config.Resolver = dnsserver.NewResolver(a.ResolverAddress)
	}
	opened, err := callkernel.OpenNode(ctx, config)
	if err != nil {
		return err
	}
	a.record(event{Kind: nodeOpened})
	clientCtx := context.WithoutCancel(ctx) // Shutdown happens under load.
	go a.reportStats(opened.CheckReady, func() (callkernel.NodeStats, error) { return opened.GetStats(), nil })
	if a.Mode == loadMode && a.Retention == 0 { // With a short retention, a resubmission may make a new call.
		go a.runSubmissionClient(clientCtx, opened)
	}
	if a.InitsService {
		go func() {
			for ctx.Err() == nil {
				if initService(ctx, opened) == nil {
					break
				}
				time.Sleep(time.Second)
			}
		}()
	}
	if !a.IsClone {
		_, err = admin.StartNode(opened, admin.Options{})
	}
	if err == nil {
		select {
		case <-ctx.Done():
		case <-opened.Done():
			err = opened.Err()
		}
	}
	// What Shutdown promises depends on whether the node is still listed.
	return errors.Join(err, directory.Reload(), opened.Shutdown(clientCtx))
}

// setUpInstance numbers the takeover in the database, so that the numbers follow the order of the commits.
func (a *application) setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	hosted := &application{manifest: a.manifest, kernel: k, nodeName: a.Name}
	hosted.Name = k.Instance().Name
	hosted.registerHandlers()
	err := k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		if err := createTables(ctx, tx); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, `INSERT INTO audit_registers VALUES ('takeovers', ?)
			ON CONFLICT DO UPDATE SET value = value + 1 RETURNING value`, firstTakeoverNumber).Scan(&hosted.Process)
	})
	if err != nil {
		return err
	}
	hosted.record(event{Kind: instanceTakenOver, Attempt: a.SchemaVersion})
	go hosted.serveTakenInstance(context.WithoutCancel(ctx))
	return nil
}

func (a *application) serveTakenInstance(ctx context.Context) {
	err := a.kernel.WaitActive(ctx)
	if err == nil {
		a.record(event{Kind: instanceActive})
		for err = a.startWorkload(ctx); errors.Is(err, callkernel.ErrDiskFull); err = a.startWorkload(ctx) {
			time.Sleep(statsInterval)
		}
	}
	if err == nil {
		<-a.kernel.Done()
		err = a.kernel.Err()
	}
	// A node outlasts damaged files and a full disk, and another takes the instance over. A fence needs an operator.
	if errors.Is(err, callkernel.ErrFenced) {
		a.record(event{Kind: instanceStopped, Code: callkernel.CodeFenced, Value: err.Error()})
	}
}

// reportKernelStats also records each change of the instance's term, after which its long handlers start again.
func (a *application) reportKernelStats(ctx context.Context) {
	var term uint64
	var since time.Time
	a.reportStats(func() error { return errors.ErrUnsupported }, func() (callkernel.NodeStats, error) {
		startedAt := readMachineClock()
		stats, err := a.kernel.GetStats(ctx)
		for _, replica := range stats.Node.Replicas {
			if replica.Instance != a.Name {
				continue
			}
			if term != 0 && replica.Term != term {
				a.record(event{Kind: kernelRestarted, Since: since})
			}
			term, since = replica.Term, startedAt
		}
		return stats.Node, err
	})
}

func (a *application) reportStats(getReadiness func() error, getStats func() (callkernel.NodeStats, error)) {
	for range time.Tick(statsInterval) {
		startedAt := readMachineClock()
		if stats, err := getStats(); err == nil {
			content := map[string]any{"Time": startedAt, "Replicas": stats.Replicas}
			if err := getReadiness(); err != nil {
				content["NotReady"] = err.Error()
			}
			if err := writeJSON(a.getFilePath(statsSuffix), content); err != nil {
				panic(err) // The run's directory is not on a disk that is made to fail.
			}
		}
	}
}

// runSubmissionClient derives its calls from the machine's clock, so that all nodes submit the same ones.
func (a *application) runSubmissionClient(ctx context.Context, opened *callkernel.Node) {
	for previous := int64(0); opened.Err() == nil; time.Sleep(submissionInterval / 2) {
		index := readMachineClock().UnixNano() / int64(submissionInterval)
		if index != previous {
			previous = index
			go a.submitAtNode(ctx, opened, drawSubmission(a.Seed, fmt.Sprint("submitted.", index)))
		}
	}
}

func (a *application) submitAtNode(ctx context.Context, opened *callkernel.Node, p *plan) {
	a.record(event{Kind: callPlanned, Token: p.Token, Plan: p})
	submit := func() (callkernel.CallID, bool) {
		for {
			id, err := methods[p.Kind].Submit(ctx, opened, p.Token, p.buildRequest(), p.buildOptions()...)
			switch {
			case err == nil:
				a.record(event{Kind: callCommitted, Token: p.Token, CallID: id})
			case !isCommitFailure(err):
				a.recordLookupError(p.Token, err)
			case opened.Err() == nil:
				time.Sleep(submissionInterval)
				continue
			}
			return id, err == nil
		}
	}
	id, ok := submit()
	if !ok {
		return
	}
	time.AfterFunc(resubmissionDelay, func() { submit() })
	if p.CancelCount > 0 {
		time.AfterFunc(p.CancelDelay, func() { a.cancelAtNode(ctx, opened, p, id) })
	}
	if a.recordStatuses(p.Token, opened.WatchStatus(ctx, id)) {
		if response, err := methods[p.Kind].WaitAt(ctx, opened, id); !errors.Is(err, callkernel.ErrStopped) {
			a.record(event{Kind: waitReturned, Token: p.Token, Value: p.trimResponse(response)}.withError(err))
		}
	}
}

func (a *application) cancelAtNode(ctx context.Context, opened *callkernel.Node, p *plan, id callkernel.CallID) {
	a.record(event{Kind: cancelRequested, Token: p.Token})
	cancelID, err := opened.Cancel(ctx, id)
	var outcome callkernel.CancelOutcome
	if err == nil {
		outcome, err = opened.WaitCancel(ctx, cancelID)
	}
	if err == nil {
		a.record(event{Kind: cancelAnswered, Token: p.Token, CancelID: cancelID, Stopped: outcome.Stopped, State: outcome.State})
	} else if !isCommitFailure(err) {
		a.recordLookupError(p.Token, err)
	}
}

func drawSubmission(seed uint64, token string) *plan {
	random := newRandom(seed, token)
	p := &plan{Token: token, Kind: shortCall, IsSubmitted: true, RoutingKey: drawRoutingKey(random), RequestPaddingBytes: drawPaddingBytes(random)}
	if random.IntN(2) == 0 {
		p.Kind, p.Sleep = longCall, time.Duration(random.Int64N(int64(time.Second)))
	}
	if random.IntN(3) == 0 {
		p.CancelCount, p.CancelDelay = 1, time.Duration(random.Int64N(int64(200*time.Millisecond)))
	}
	return p
}
