package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRecoveryOfBackupOlderThanRetentionNamesPeriodAndFails(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "payments-1")
	caller, callee := d.Nodes[0], d.Nodes[1]
	caller.Config.Retention = 50 * time.Millisecond
	d.Start()
	caller.WaitForState(kerneltest.Call(caller, chargeMethod, "ok"), callkernel.StateDone)
	d.runCLI(0, "backup", "--database", callee.Config.Path, d.getPath("backup.db"))
	var lastID callkernel.CallID
	for range 30 {
		lastID = kerneltest.Call(caller, chargeMethod, "ok", callkernel.WithOrderingKey("all"))
	}
	kerneltest.WaitUntil(t, "the last call has expired", func() bool {
		_, err := caller.Kernel.GetStatus(d.Context, lastID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	d.stopNode(callee)
	d.restoreBackup(callee)

	for range 2 { // A repeated recovery knows no more.
		output := d.runCLI(exitFailure, "recover", "--database", callee.Config.Path, "--cert", callee.Config.TLS.CertFile)
		assert.Regexp(t, `web-1 +from 2\S+ until 2\S+ +up to 30 +it has deleted the records`, output.stdout)
		assert.Regexp(t, `Lost effects .*: unknown, at least 0`, output.stdout)
		assert.Contains(t, output.stderr, "nobody can account for the calls with web-1 from 2")
	}
	report, err := callkernel.Recover(d.Context, callee.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout})
	require.ErrorIs(t, err, callkernel.ErrUnaccounted)
	require.Len(t, report.Unaccounted, 1)
	callee.Start()
	require.NoError(t, callee.Kernel.WaitActive(d.Context))
}

func TestRecoveryNamesPeriodOfExpiredCallThatWasOpenInBackup(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "payments-1")
	caller, callee := d.Nodes[0], d.Nodes[1]
	caller.Config.Retention = 50 * time.Millisecond
	approve, isApproved := callkernel.NewMethod[int, int]("payments", "approve", callkernel.WithOptionalRoutingKey()), make(chan struct{})
	callee.Register = func(k *callkernel.Kernel) {
		approve.Handle(k, func(ctx context.Context, _ *callkernel.Run, amount int) (callkernel.CommitFunc[int], error) {
			select {
			case <-isApproved:
			case <-ctx.Done():
			}
			return func(context.Context, *callkernel.Tx) (int, error) { return amount, nil }, ctx.Err()
		})
	}
	d.Start()
	id := kerneltest.Call(caller, approve, 1)
	caller.WaitForState(id, callkernel.StateRunning)
	d.runCLI(0, "backup", "--database", callee.Config.Path, d.getPath("backup.db"))
	close(isApproved)
	kerneltest.WaitUntil(t, "the call has expired", func() bool {
		_, err := caller.Kernel.GetStatus(d.Context, id)
		return errors.Is(err, callkernel.ErrExpired)
	})
	d.stopNode(callee)
	d.restoreBackup(callee)

	for range 2 {
		output := d.runCLI(exitFailure, "recover", "--database", callee.Config.Path, "--cert", callee.Config.TLS.CertFile)
		assert.Regexp(t, `web-1 +from 2\S+ until 2\S+ +up to 1 +it has deleted the records`, output.stdout)
	}
}
