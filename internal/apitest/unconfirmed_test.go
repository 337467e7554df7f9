package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// newUnprovedPair returns stopped nodes that know each other. The disk of unproved has been restored without the loss of a call.
func newUnprovedPair(t *testing.T) (_ context.Context, unproved, peer *kerneltest.Node) {
	ctx, unproved, peer := startPair(t, handleCharge)
	completeCall(t, unproved, charge, 1)
	peer.Stop()
	backUpDatabase(t, unproved)()
	return ctx, unproved, peer
}

func TestRolledBackDatabaseServesNoClientWhilePeerIsUnresponsive(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	id := completeCall(t, caller, charge, 1)
	restore := backUpDatabase(t, caller)
	completeCall(t, caller, charge, 2)
	callee.Stop()
	restore()
	caller.Start()
	k := caller.Kernel
	insertRow := func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "update", 1) }
	for name, operation := range map[string]func(context.Context) error{
		"Update": func(ctx context.Context) error { return k.Update(ctx, insertRow) },
		"View": func(ctx context.Context) error {
			return k.View(ctx, func(context.Context, *callkernel.Tx) error { return nil })
		},
		"GetStatus": func(ctx context.Context) error {
			_, err := k.GetStatus(ctx, id)
			return err
		},
	} {
		shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		require.ErrorIs(t, operation(shortCtx), context.DeadlineExceeded, name)
		cancel()
	}

	callee.Start()
	err := k.Update(ctx, insertRow)
	require.ErrorIs(t, err, callkernel.ErrFenced)
	require.ErrorContains(t, err, "has lost commits")
	require.ErrorIs(t, k.Shutdown(ctx), callkernel.ErrFenced)
	caller.Kernel = nil
}

func TestUnconfirmedDatabaseAcceptsOnlySchemaChangesBeforeStart(t *testing.T) {
	ctx, caller, callee := newUnprovedPair(t)
	require.NoError(t, caller.Open())
	k := caller.Kernel
	caller.Exec(effectsSchema)
	afterSchema := func(fn callkernel.TxFunc) func(context.Context) error {
		return func(ctx context.Context) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, effectsSchema)
				return errors.Join(err, fn(ctx, tx))
			})
		}
	}
	countRows := func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(new(int))
	}
	insertRow := afterSchema(func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "update", 1) })
	for name, operation := range map[string]func(context.Context) error{
		"write": insertRow,
		"read":  afterSchema(countRows),
		"call": afterSchema(func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := charge.Call(ctx, tx, 1)
			return err
		}),
		"View": func(ctx context.Context) error { return k.View(ctx, countRows) },
	} {
		shortCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		require.ErrorIs(t, operation(shortCtx), context.DeadlineExceeded, name)
		cancel()
	}

	result := make(chan error, 1)
	go func() { result <- insertRow(ctx) }()
	require.NoError(t, callee.Open())
	require.NoError(t, receiveValue(t, result))
	require.Equal(t, []int{1}, listEffects(t, caller, "update"))
}
