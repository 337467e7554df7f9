package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestEmptyDatabaseServesNoClientWhilePeerIsSilent(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	id := completeCall(t, caller, charge, 1)
	caller.Stop()
	callee.Stop()
	caller.Config.Path += ".empty"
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
	require.ErrorContains(t, err, "Start the instance with its disks, or restore a backup")
	require.ErrorIs(t, k.Shutdown(ctx), callkernel.ErrFenced)
	caller.Kernel = nil
}

func TestEmptyDatabaseAcceptsOnlySchemaChangesBeforeStart(t *testing.T) {
	ctx, caller, callee := newPair(t)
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
