package bench

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	observationsFile = "observations.log"
	// No constraint hides a duplicate from the checker.
	schemaSQL = `
		CREATE TABLE bookings (call_id TEXT NOT NULL, token INTEGER NOT NULL, payload BLOB NOT NULL);
		CREATE TABLE effects (call_id TEXT NOT NULL, token INTEGER NOT NULL, payload BLOB NOT NULL);
		CREATE TABLE cancels (call_id TEXT NOT NULL, number INTEGER NOT NULL)`
)

type request struct {
	Token   uint64 `json:"token"`
	Payload []byte `json:"payload"`
}

type response struct {
	// EffectID is the rowid of the effect.
	EffectID int64 `json:"effect_id"`
}

func newMethod(service string) *callkernel.Method[request, response] {
	return callkernel.NewMethod[request, response](service, "apply")
}

// computeDigest links what a caller sent and received to the effect's row.
func computeDigest(payload []byte, effectID int64) uint64 {
	return xxhash.Sum64(payload) + uint64(effectID)
}

// application is a service on the kernel's public API. It records what it observes for the checker.
type application struct {
	name         string
	kernel       *callkernel.Kernel
	methods      map[string]*callkernel.Method[request, response]
	observations *checker.Log
}

func openApplication(ctx context.Context, config instanceConfig, self directory.Instance) (*application, error) {
	layout := config.Layout
	instances, err := callkernel.LoadDirectory(layout.DirectoryFile())
	if err != nil {
		return nil, err
	}
	a := &application{name: self.Name, methods: map[string]*callkernel.Method[request, response]{}}
	for _, service := range config.Load.Services {
		a.methods[service] = newMethod(service)
	}
	if a.observations, err = checker.OpenLog(layout.InstanceFile(self.Name, observationsFile)); err != nil {
		return nil, err
	}
	kernelConfig := layout.BuildConfig(self.Name, instances)
	kernelConfig.Retention = config.Retention
	if a.kernel, err = callkernel.Open(ctx, kernelConfig); err != nil {
		return nil, err
	}
	if err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, schemaSQL)
		return err
	}); err != nil {
		return nil, err
	}
	newMethod(self.Service).HandleTx(a.kernel, applyEffect)
	return a, a.kernel.Start(ctx)
}

func applyEffect(ctx context.Context, tx *callkernel.Tx, received request) (response, error) {
	call, _ := callkernel.GetCallInfo(ctx)
	result, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?, ?)", call.CallID, int64(received.Token), received.Payload)
	if err != nil {
		return response{}, err
	}
	effectID, err := result.LastInsertId()
	return response{EffectID: effectID}, err
}

func (a *application) executeCall(ctx context.Context, call plannedCall) error {
	method := a.methods[call.service]
	var id callkernel.CallID
	err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = method.Call(ctx, tx, request{Token: call.token, Payload: call.payload}, callkernel.WithRoutingKey(call.routingKey))
		if err == nil {
			_, err = tx.ExecContext(ctx, "INSERT INTO bookings VALUES (?, ?, ?)", id, int64(call.token), call.payload)
		}
		return err
	})
	if err != nil {
		return err
	}
	a.recordEvent(checker.Event{Kind: checker.KindCommitted, CallID: id, Token: call.token})
	if call.isCancelled {
		err = a.cancelCall(ctx, id)
	}
	var result response
	if err == nil {
		result, err = method.Wait(ctx, a.kernel, id)
	}
	// With Peer, the checker also verifies that the effect is on the owner of the routing key.
	final := checker.Event{Kind: checker.KindStatus, CallID: id, Peer: call.owner}
	switch {
	case err == nil:
		final.State, final.Digest = base.StateDone, computeDigest(call.payload, result.EffectID)
	case errors.Is(err, callkernel.ErrCancelled):
		final.State = base.StateCancelled
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return nil // The drain has timed out, and the checker reports the call as unfinished.
	default:
		return err
	}
	a.recordEvent(final)
	return nil
}

func (a *application) cancelCall(ctx context.Context, id callkernel.CallID) error {
	var cancelID callkernel.CancelID
	if err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if cancelID, err = tx.Cancel(ctx, id); err == nil {
			_, err = tx.ExecContext(ctx, "INSERT INTO cancels VALUES (?, ?)", id, int64(cancelID.Number))
		}
		return err
	}); err != nil {
		return err
	}
	a.recordEvent(checker.Event{Kind: checker.KindCancelCommitted, CallID: id, Number: cancelID.Number})
	outcome, err := a.kernel.WaitCancel(ctx, cancelID)
	if err != nil {
		return err
	}
	event := checker.Event{Kind: checker.KindCancelOutcome, CallID: id, Number: cancelID.Number, State: outcome.State}
	if outcome.Stopped {
		event.Flags = checker.FlagStopped
	}
	a.recordEvent(event)
	return nil
}

func (a *application) recordEvent(event checker.Event) {
	event.Instance, event.Time = a.name, base.WallTime(time.Now().UnixNano())
	a.observations.Record(event)
}

func (a *application) getCounters(ctx context.Context) (counters, error) {
	stats, err := a.kernel.GetStats(ctx)
	return counters{
		Syncs:          int64(stats.Storage.Syncs + stats.Node.Syncs),
		Deliveries:     int64(stats.Events[report.EventCallReceived]),
		CollectedBytes: stats.CollectedBytes,
	}, err
}

func (a *application) close() error {
	return errors.Join(a.kernel.Shutdown(context.Background()), a.observations.Close())
}
