package apitest_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

var (
	countCharges = callkernel.NewQuery[int, int]("payments", "count")
	echoText     = callkernel.NewQuery[string, string]("payments", "echo")
)

func handleCountCharges(k *callkernel.Kernel) {
	countCharges.Handle(k, func(ctx context.Context, tx *callkernel.Tx, amount int) (count int, err error) {
		return count, tx.QueryRowContext(ctx, `SELECT count(*) FROM charges WHERE amount = ?`, amount).Scan(&count)
	})
}

func TestQuerySeesConfirmedCallsThroughHandOver(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 4, Keyed: true})
	for index := range s.configs {
		s.configs[index].Setup = func(ctx context.Context, k *callkernel.Kernel) error {
			handleCountCharges(k)
			return setUpCharges(ctx, k)
		}
	}
	s.startAllNodes()
	for round := range 2 {
		for amount := range 12 {
			key := fmt.Sprint(amount)
			_, err := charge.SubmitAndWait(s.ctx, s.nodes[1], fmt.Sprint(round, "-", amount), amount, callkernel.WithRoutingKey(key))
			require.NoError(t, err)
			count, err := countCharges.RunAt(s.ctx, s.nodes[2], key, amount)
			require.NoError(t, err)
			assert.Equal(t, round+1, count)
		}
		require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	}
}

func TestQueryWritesNothingAndReturnsHandlerErrors(t *testing.T) {
	ctx, caller, callee := newPair(t)
	restricted := callkernel.NewQuery[string, string]("payments", "restricted", callkernel.WithAllowedCallers("trucks"))
	startNode(caller)
	startNode(callee, func(k *callkernel.Kernel) {
		handler := func(ctx context.Context, tx *callkernel.Tx, text string) (string, error) {
			switch text {
			case "decline":
				return "", errDeclined
			case "move":
				return "", callkernel.ErrMoved
			case "panic":
				panic("planned")
			case "write":
				_, err := tx.ExecContext(ctx, `CREATE TABLE written (id)`)
				return "", err
			case "grow":
				return strings.Repeat("a", 5<<20), nil
			}
			return text, nil
		}
		echoText.Handle(k, handler)
		restricted.Handle(k, handler)
	})
	large := strings.Repeat("a", 1<<20)
	response, err := echoText.Run(ctx, caller.Kernel, "key", large)
	require.NoError(t, err)
	assert.Equal(t, large, response)
	for text, expected := range map[string]error{
		"decline": errDeclined, "move": callkernel.ErrHandlerFailed, "panic": callkernel.ErrPanic, "write": callkernel.ErrStatementDenied,
		"grow": callkernel.ErrPayloadTooLarge, strings.Repeat("a", 5<<20): callkernel.ErrPayloadTooLarge,
	} {
		_, err = echoText.Run(ctx, caller.Kernel, "key", text)
		require.ErrorIs(t, err, expected, "%.10s", text)
	}
	_, err = restricted.Run(ctx, caller.Kernel, "key", "")
	require.ErrorIs(t, err, callkernel.ErrPermissionDenied)
	_, err = countCharges.Run(ctx, caller.Kernel, "key", 1)
	require.ErrorIs(t, err, callkernel.ErrUnknownMethod)
	_, err = callkernel.NewQuery[int, int]("docks", "count").Run(ctx, caller.Kernel, "key", 1)
	require.ErrorIs(t, err, callkernel.ErrUnknownService)
	require.ErrorIs(t, caller.Kernel.Update(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
		_, err := echoText.Run(ctx, caller.Kernel, "key", "")
		return err
	}), callkernel.ErrInTransaction)
}

func TestQueryReturnsByItsTimeout(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(caller)
	runBriefly := func() error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		_, err := echoText.Run(ctx, caller.Kernel, "key", "")
		return err
	}
	err := runBriefly()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	assert.ErrorContains(t, err, "query payments.echo to instance payments-1: ")

	hasStarted, hasEnded := make(chan struct{}), make(chan struct{})
	startNode(callee, func(k *callkernel.Kernel) {
		echoText.Handle(k, func(ctx context.Context, _ *callkernel.Tx, _ string) (string, error) {
			close(hasStarted)
			<-ctx.Done()
			close(hasEnded)
			return "", ctx.Err()
		})
	})
	queryCtx, cancel := context.WithCancel(ctx)
	go func() {
		<-hasStarted
		cancel()
	}()
	_, err = echoText.Run(queryCtx, caller.Kernel, "key", "")
	require.ErrorIs(t, err, context.Canceled)
	<-hasEnded
}

func TestCallAndWaitReturnsResponseOfOneCall(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(caller)
	startNode(callee, func(k *callkernel.Kernel) { require.NoError(t, setUpCharges(ctx, k)) })
	for range 2 {
		count, err := charge.CallAndWait(ctx, caller.Kernel, 7, callkernel.WithIdempotencyKey("key"))
		require.NoError(t, err)
		assert.Equal(t, 1, count)
	}
	_, err := refund.CallAndWait(ctx, caller.Kernel, 7, callkernel.WithTimeout(time.Millisecond))
	require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
}

// The disk may have been rolled back, so its rows may be missing.
func TestUnconfirmedDatabaseAnswersNoQuery(t *testing.T) {
	ctx, witness, callee := startPair(t, handleCharge)
	completeCall(t, witness, charge, 1)
	witness.Stop()
	backUpDatabase(t, callee)()
	callee.Register = func(k *callkernel.Kernel) {
		echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
	}
	callee.Start()
	require.Equal(t, callkernel.ModeUnconfirmed, callee.GetStats().Mode)
	shortCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	_, err := echoText.Run(shortCtx, callee.Kernel, "key", "text")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	witness.Start()
	response, err := echoText.Run(ctx, callee.Kernel, "key", "text")
	require.NoError(t, err)
	require.Equal(t, "text", response)
}
