package main

import (
	"context"
	"database/sql"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var (
	claimMethod = callkernel.NewMethod[string, int]("ledger", "claim")
	// claimExecutionCount counts the executions of claimJobs in this process.
	claimExecutionCount atomic.Int64
)

// claimJobs begins one nested transaction per claimed row, as GORM's Create does. With mode "open-rows" it does so while it
// iterates over the rows of UPDATE ... RETURNING. With any other mode it closes the rows first. It always fails permanently.
func claimJobs(ctx context.Context, tx *callkernel.Tx, mode string) (int, error) {
	claimExecutionCount.Add(1)
	rows, err := tx.QueryContext(ctx, "UPDATE jobs SET is_claimed = 1 RETURNING id")
	if err != nil {
		return 0, callkernel.Permanent(err)
	}
	defer rows.Close()
	for rows.Next() {
		if mode != "open-rows" {
			rows.Close()
		}
		nested, err := tx.DB().BeginTx(ctx, nil)
		if err == nil {
			err = nested.Commit()
		}
		if err != nil {
			return 0, callkernel.Permanent(err)
		}
	}
	return 0, callkernel.Permanent(sql.ErrNoRows)
}

func init() {
	registerCaseHandlers = func(k *callkernel.Kernel) { claimMethod.HandleTx(k, claimJobs) }
	http.Handle("/claim", newCommandHandler(func(request *http.Request, mode string) any {
		ctx, cancel := context.WithTimeout(request.Context(), 15*time.Second)
		defer cancel()
		return buildReply(claimMethod.SubmitAndWait(ctx, host.node, mode, mode))
	}))
	http.Handle("/claim-count", newRequestHandler(func(*http.Request) (any, error) { return claimExecutionCount.Load(), nil }))
}
