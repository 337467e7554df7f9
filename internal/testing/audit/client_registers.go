package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// accessMode is how a client uses a register, which is a row of the service's own table.
type accessMode string

const (
	swapAccess         accessMode = "swap"          // an Update that reads the value and writes the operation's token
	viewAccess         accessMode = "view"          // a View
	emptyUpdateAccess  accessMode = "empty_update"  // an Update that only reads
	queryAccess        accessMode = "query"         // a Query from any instance
	failedUpdateAccess accessMode = "failed_update" // an Update that reads and returns an error, as a refused withdrawal does

	registerCount    = 3
	maxAccessTimeout = 2 * time.Second
	selectRegister   = `SELECT coalesce(max(value), '') FROM audit_registers WHERE name = ?`
	registerSchema   = `CREATE TABLE IF NOT EXISTS audit_registers (name TEXT PRIMARY KEY, value NOT NULL)`
)

var registerClientModes = []accessMode{swapAccess, swapAccess, viewAccess, viewAccess, emptyUpdateAccess, failedUpdateAccess}

// registerAccess is one operation. Its event's Value is what it read.
type registerAccess struct {
	Register string
	Mode     accessMode
	// HasFailed is set if the operation returned an error other than its own.
	HasFailed bool `json:",omitzero"`
}

func drawRegister(random *rand.Rand) string {
	return fmt.Sprint("register-", random.IntN(registerCount))
}

func (a *application) runRegisterClient(ctx context.Context, client string, mode accessMode, isStopped *atomic.Bool) {
	random := newRandom(a.Seed, client)
	// The last operation begins after the kernel has stopped.
	for index, isLast := 0, false; !isLast && !isStopped.Load(); index++ {
		isLast = a.kernel.Err() != nil
		access := registerAccess{Register: drawRegister(random), Mode: mode}
		accessCtx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxAccessTimeout))))
		a.accessRegister(accessCtx, fmt.Sprintf("%s.%d", client, index), access)
		cancel()
		time.Sleep(time.Duration(random.ExpFloat64() * float64(2*a.CallInterval)))
	}
}

// accessRegister commits a row with each swap, so the final rows decide the swaps whose outcome nobody saw.
func (a *application) accessRegister(ctx context.Context, token string, access registerAccess) {
	operation, transact := event{Kind: registerAccessed, Token: token, Access: &access, Since: readMachineClock()}, a.kernel.Update
	if access.Mode == viewAccess {
		transact = a.kernel.View
	}
	err := transact(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		query := tx.QueryRowContext(ctx, selectRegister, access.Register)
		if err := query.Scan(&operation.Value); err != nil || access.Mode == viewAccess || access.Mode == emptyUpdateAccess {
			return err
		}
		if access.Mode == failedUpdateAccess {
			return errRollback
		}
		row := operation
		row.Kind = registerRow
		_, err := tx.ExecContext(ctx, "REPLACE INTO audit_registers VALUES (?, ?)", access.Register, token)
		return errors.Join(err, a.insertRow(ctx, tx, row))
	})
	access.HasFailed = err != nil && !errors.Is(err, errRollback)
	operation.Stopped = ctx.Err() != nil || isCommitFailure(err) && !errors.Is(err, callkernel.ErrDiskFull) && a.isEnding(ctx)
	a.record(operation.withError(err))
}
