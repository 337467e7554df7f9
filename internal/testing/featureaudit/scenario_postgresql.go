package main

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelpg"
	"github.com/gulmarfreight/callkernel/internal/testing/pgserver"
)

const (
	stateRolledBack = "rolled back"
	kindOrder       = "order"
)

// application is a process with a Store and without a node.
type application struct {
	*driver
	db    *sql.DB
	store *callkernelpg.Store
}

// runPostgreSQLScenario makes calls in transactions while nodes and the server fail and its tables are pruned. The caller then loses all disks,
// and at last the server is rolled back.
func runPostgreSQLScenario(d *driver) {
	accessFile, err := filepath.Abs("pg_hba.conf")
	requireNoError(err)
	requireNoError(os.WriteFile(accessFile, []byte("host all all all trust\n"), 0o644))
	server, err := pgserver.Create("listen_addresses='*'", "hba_file='"+accessFile+"'")
	requireNoError(err)
	defer server.Remove()
	url, err := server.CreateDatabase()
	requireNoError(err)
	d.settings.PostgreSQL = strings.Replace(url, "127.0.0.1", driverIP, 1)
	a := &application{driver: d}
	a.db, a.store, err = openStore(context.Background(), url, callerService)
	requireNoError(err)
	_, err = a.db.Exec(postgreSQLSchema)
	requireNoError(err)
	createDirectoryArchive(d)
	d.startServices()

	load := newOpenLoop(time.Second/40, a.runTransactions)
	runPhase(d.loadDuration, d.addNodeFaults(load, d.newClosedLoop(12*time.Second, func() {
		d.recordFault(faultPostgreSQLCrash, "", func() {
			server.Crash()
			time.Sleep(d.drawDuration(0, 2*time.Second))
			requireNoError(server.Start())
		})
	}))...)
	runPhase(8*time.Second, load, func(context.Context) {
		time.Sleep(5 * time.Second)
		lostAt := d.loseAllDisks(callerService, func() {})
		d.recordServiceRestore(lostAt, lostAt, d.expectExitCode(promiseRestoreReport, 0, getRestoreArguments(callerService)...))
		time.Sleep(5 * time.Second)
		if ids := d.listCallIDs("--state", stateInDoubt); len(ids) > 0 {
			// The callee has not received these calls, or the command would refuse them.
			d.repeatCommand(append([]string{"resolve", "--state", "pending"}, ids...)...)
		}
	})
	d.waitForOpenCalls()
	effects, err := queryEffects(context.Background(), a.db, selectEffects+` ORDER BY sequence`)
	requireNoError(err)
	appendRecord(d, &d.record.Effects, effects...)
	a.expectPrunedTables()
	a.rollBackServer(server)
}

// countRows repeats a query through outages of the server.
func (a *application) countRows(query string, args ...any) (count int) {
	a.waitUntil("PostgreSQL answers", func() bool { return a.db.QueryRow(`SELECT count(*) FROM `+query, args...).Scan(&count) == nil })
	return count
}

// runTransaction commits fn together with a row, from which it learns the outcome of a commit that a crash has interrupted.
func (a *application) runTransaction(key string, commits bool, fn func(*sql.Tx) error) (isCommitted bool) {
	tx, err := a.db.Begin()
	if err != nil {
		return false
	}
	if _, err = insertPostgreSQLEffect(context.Background(), tx, kindOrder, key, ""); err != nil || fn(tx) != nil || !commits {
		_ = tx.Rollback() // The server may have crashed.
		return false
	}
	return tx.Commit() == nil || a.countRows(`effects WHERE kind = $1 AND key = $2`, kindOrder, key) > 0
}

// runTransactions makes one call, which can be rolled back, fail or be cancelled, and waits for its result.
func (a *application) runTransactions() {
	ctx, r := context.Background(), a.newRequest()
	r.Delay = drawItem(a.driver, 0, 0, 50*time.Millisecond)
	if a.drawIndex(20) == 0 {
		r.FailsUntil = time.Now().Add(time.Hour)
	}
	c := &call{Method: bookMethod.String(), Request: r, SentAt: time.Now(), Outcome: outcome{State: stateRolledBack}}
	defer appendRecord(a.driver, &a.record.Calls, c)
	var id callkernelpg.ID
	if !a.runTransaction(r.Key, a.drawIndex(10) > 0, func(tx *sql.Tx) (err error) {
		id, err = callkernelpg.Call(ctx, a.store, tx, bookMethod, r, callkernel.WithRoutingKey(r.Account))
		return err
	}) {
		return
	}
	if c.ID = string(id); a.drawIndex(4) == 0 {
		time.Sleep(a.drawDuration(0, 80*time.Millisecond))
		c.IsCancelRequested = a.runTransaction(r.Key+"/cancel", true, func(tx *sql.Tx) error { return callkernelpg.Cancel(ctx, a.store, tx, id) })
	}
	a.waitUntil(fmt.Sprint("the call ", id, " ends"), func() bool {
		result, err := callkernelpg.GetResult(ctx, a.store, a.db, bookMethod, id)
		c.Outcome = outcome{ID: c.ID, State: result.State.String(), ErrorCode: string(callkernel.GetCode(result.Err)), Receipt: result.Response}
		return err == nil && (c.Outcome.isFinal() || c.Outcome.State == stateInDoubt)
	})
}

func (a *application) expectPrunedTables() {
	a.waitUntil("PostgreSQL has no done or cancelled call", func() bool {
		return a.countRows(`callkernel_calls WHERE state IN ('done', 'cancelled')`) == 0
	})
	failedCount := 0
	for _, c := range a.record.Calls {
		failedCount += countIf(c.Outcome.State == stateFailed)
	}
	a.expectEqual(promisePruning, "the failed calls, which stay for FailureRetention", failedCount,
		a.countRows(`callkernel_calls WHERE state = 'failed'`))
	a.expectEqual(promisePruning, "the rows of callkernel_outbox", 0, a.countRows(`callkernel_outbox`))
	const concurrencyLimit = 64
	a.expectEqual(promisePruning, "whether callkernel_slots has at most twice the concurrency limit of each instance", true,
		a.countRows(`callkernel_slots`) <= 2*concurrencyLimit*len(a.record.Instances))
}

// rollBackServer restores the server to a time when calls waited for the relay, which has sent them since.
func (a *application) rollBackServer(server *pgserver.Server) {
	const callCount, keyPrefix = 50, "before-rollback-"
	makeCall := func(key string) (id callkernelpg.ID) {
		a.waitUntil("a transaction commits", func() bool {
			return a.runTransaction(key, true, func(tx *sql.Tx) (err error) {
				id, err = callkernelpg.Call(context.Background(), a.store, tx, bookMethod, request{Key: key}, callkernel.WithRoutingKey(key))
				return err
			})
		})
		return id
	}
	countEffects := func() int {
		return a.countRows(`effects WHERE kind = $1 AND key LIKE $2`, bookMethod.String(), keyPrefix+"%")
	}
	changeFiles := func(script string) {
		server.Crash()
		runShell(`cd callkernel-postgresql-*; ` + script)
		requireNoError(server.Start())
	}
	callers := a.listNodes(callerService)
	stopNodes(syscall.SIGTERM, callers...)
	ids := make([]string, callCount)
	for index := range ids {
		ids[index] = string(makeCall(fmt.Sprint(keyPrefix, index)))
	}
	changeFiles(`cp -a . ../postgresql-copy`)
	for _, n := range callers {
		a.startNode(n)
	}
	a.waitUntil("the calls have their effects", func() bool { return countEffects() >= callCount })
	a.waitForOpenCalls()
	changeFiles(`rm -r ./*; cp -a ../postgresql-copy/. .`)
	// A call that is made just after the restore can be in doubt too.
	a.waitUntil("a new call is done", func() bool {
		id := makeCall(a.newPath("after-rollback"))
		time.Sleep(time.Second)
		return a.countRows(`callkernel_calls WHERE id = $1 AND state = 'done'`, id) == 1
	})
	a.waitForOpenCalls()
	a.expectEqual(promiseRolledBackServer, "the repeated effects", 0, countEffects())
	a.expectEqual(promiseRolledBackServer, "the calls in doubt", callCount,
		a.countRows(`callkernel_calls WHERE state = 'in_doubt' AND id::text = ANY(string_to_array($1, ','))`, strings.Join(ids, ",")))
}
