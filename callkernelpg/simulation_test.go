package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/extension"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

var simulatedSeedCount = flag.Int("simulated-seeds", defaultSeedCount, "seeds of TestGuaranteesHoldInTheSimulator")

const (
	defaultSeedCount    = 12
	simulatedOrderCount = 24
	// faultDuration is the virtual time for which the links to the server have faults, and over half of which the orders begin.
	faultDuration = time.Minute
)

var (
	// quote has no result hook, so its results share a statement.
	quote        = callkernel.NewMethod[string, int64]("payments", "quote")
	errTransient = errors.New("a transient error")
)

// simulatedPlatform has the services booking and payments on three nodes each, and a frontend that makes calls in PostgreSQL.
type simulatedPlatform struct {
	t        testing.TB
	sim      *callkerneltest.Simulation
	server   *simulatedServer
	options  Options
	booking  *callkerneltest.Service
	frontend *Store
}

type simulatedOrder struct {
	name                                  string
	method                                *callkernel.Method[string, int64]
	id                                    ID
	isRolledBack, isCancelled, isRedriven bool
}

func TestGuaranteesHoldInTheSimulator(t *testing.T) {
	t.Parallel()
	counters := map[string]int{}
	callkerneltest.Run(t, callkerneltest.Options{Seeds: *simulatedSeedCount}, func(t testing.TB, sim *callkerneltest.Simulation) {
		counters["seeds"]++
		runSimulatedPlatform(t, sim, counters)
	})
	if t.Log(counters); counters["seeds"] < defaultSeedCount { // PostgreSQL is missing, or -run has selected a seed.
		return
	}
	for _, name := range []string{
		"lock_wait", "paused_process", "lost_request", "lost_response", "late_request", "server_crash", "done", "failed", "cancelled", "redriven",
	} {
		require.Positive(t, counters[name], name)
	}
}

func runSimulatedPlatform(t testing.TB, sim *callkerneltest.Simulation, counters map[string]int) {
	server, err := getSharedServer()
	db, err := sql.Open("pgx", createDatabase(t, server, err)+"&lock_timeout=1ms")
	require.NoError(t, err)
	db.SetMaxIdleConns(16)
	p := &simulatedPlatform{t: t, sim: sim, server: &simulatedServer{sim: sim, db: db, counters: counters}}
	t.Cleanup(func() {
		for _, tx := range p.server.transactions {
			if tx.real != nil {
				rollBack(tx.real)
			}
		}
		require.NoError(t, db.Close())
	})
	// No task may block on the semaphore of MaxTransactions.
	p.options = Options{MaxTransactions: 1000, IdleTimeout: time.Hour, PollInterval: time.Second,
		Isolation: world.DrawElement(sim.Random(), sql.LevelReadCommitted, sql.LevelRepeatableRead, sql.LevelSerializable)}
	p.frontend, err = Open(context.Background(), db, "booking", p.options)
	require.NoError(t, err)
	_, err = db.ExecContext(context.Background(), applicationSchema)
	require.NoError(t, err)
	p.booking = sim.AddService(callkernel.Service{Name: "booking", Instances: 2}, 3, p.setUpKernel)
	sim.AddService(callkernel.Service{Name: "payments", Instances: 2}, 3, p.setUpKernel)
	sim.Start()

	p.server.hasFaults = true
	orders := make([]simulatedOrder, simulatedOrderCount)
	for index := range orders {
		orders[index].name = fmt.Sprint(world.DrawElement(sim.Random(), "ok ", "ok ", "decline "), index)
		sim.Go(func() { p.performOrder(&orders[index]) })
	}
	sim.Sleep(faultDuration)
	p.server.hasFaults = false
	sim.WaitUntilIdle()
	for index := range orders {
		p.checkOrder(&orders[index])
	}
}

func (p *simulatedPlatform) setUpKernel(ctx context.Context, k *callkernel.Kernel) error {
	process, _ := extension.UnwrapKernel(k).GetScheduler().(*world.Process)
	ctx = base.WithEnvironment(ctx, base.Environment{Scheduler: process})
	link := &simulatedLink{server: p.server, process: process}
	db := sql.OpenDB(link)
	p.t.Cleanup(func() { _ = db.Close() }) // A simulated connection has no error.
	store, err := Open(ctx, db, k.Instance().Service, p.options)
	for err != nil && link.sleep(ctx, time.Second) == nil {
		store, err = Open(ctx, db, k.Instance().Service, p.options)
	}
	if err != nil {
		return err
	}
	attachment, err := store.Attach(ctx, k)
	if err != nil {
		return err
	}
	// failRarely follows the work of a function, which then has to be discarded.
	failRarely := func(err error) error {
		if err == nil && p.sim.Random().IntN(8) == 0 {
			return errTransient
		}
		return err
	}
	if k.Instance().Service == "booking" {
		Relay(attachment, quote, nil)
		Relay(attachment, charge, func(ctx context.Context, tx *sql.Tx, result Result[string, int64]) error {
			return failRarely(insertResult(ctx, tx, result))
		})
		return nil
	}
	for _, method := range []*callkernel.Method[string, int64]{charge, quote} {
		HandleTx(attachment, method, func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
			receipt, err := insertCharge(ctx, tx, order)
			// The decision differs between attempts, so one can fail the call while another is about to commit.
			if err == nil && strings.HasPrefix(order, "decline") && p.sim.Random().IntN(3) > 0 {
				err = callkernel.Permanent(errDeclined)
			}
			return receipt, failRarely(err)
		}, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxBackoff: time.Second}))
	}
	return nil
}

func (p *simulatedPlatform) sleepUpTo(limit time.Duration) {
	p.sim.Sleep(world.DrawLogUniform(p.sim.Random(), time.Millisecond, limit))
}

// runFrontendTx keeps the transaction open for a while, so that those of the orders commit in another order than their rows have.
func (p *simulatedPlatform) runFrontendTx(commits bool, fn func(tx *sql.Tx) error) {
	tx, err := p.server.db.BeginTx(context.Background(), nil)
	require.NoError(p.t, err)
	defer rollBack(tx)
	require.NoError(p.t, fn(tx))
	if p.sleepUpTo(5 * time.Second); commits {
		require.NoError(p.t, tx.Commit())
	}
}

func (p *simulatedPlatform) performOrder(order *simulatedOrder) {
	ctx, random := context.Background(), p.sim.Random()
	p.sim.Sleep(time.Duration(random.Int64N(int64(faultDuration / 2))))
	order.method, order.isRolledBack, order.isCancelled = world.DrawElement(random, charge, charge, quote), random.IntN(8) == 0, random.IntN(3) == 0
	p.runFrontendTx(!order.isRolledBack, func(tx *sql.Tx) (err error) {
		order.id, err = Call(ctx, p.frontend, tx, order.method, order.name)
		return err
	})
	if order.isRolledBack {
		return
	}
	if order.isCancelled {
		p.runFrontendTx(true, func(tx *sql.Tx) error { return Cancel(ctx, p.frontend, tx, order.id) })
	}
	if result := p.waitForResult(order, "id"); result.State == callkernel.StateFailed && !order.isCancelled {
		order.isRedriven = true
		require.NoError(p.t, p.booking.RunOnEachInstance(func(ctx context.Context, k *callkernel.Kernel) error {
			err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.Redrive(ctx, result.CallID, callkernel.RedriveOptions{})
				return err
			})
			if errors.Is(err, callkernel.ErrUnknownCall) {
				return nil
			}
			return err
		}))
		p.waitForResult(order, "redrives")
	}
}

// waitForResult returns the finished call whose column has the id of order.
func (p *simulatedPlatform) waitForResult(order *simulatedOrder, column string) Result[string, int64] {
	for deadline := p.sim.Now().Add(time.Hour); ; p.sim.Sleep(time.Second) {
		var id ID
		isFound, err := queryRow(context.Background(), p.server.db, []any{&id},
			`SELECT id::text FROM callkernel_calls WHERE state != 'pending' AND `+column+` = $1`, string(order.id))
		require.NoError(p.t, err)
		if isFound {
			result, err := GetResult(context.Background(), p.frontend, p.server.db, order.method, id)
			require.NoError(p.t, err)
			return result
		}
		require.True(p.t, p.sim.Now().Before(deadline), "%s has no result with its %s", order.name, column)
	}
}

func (p *simulatedPlatform) listValues(query, order string) (values []string) {
	require.NoError(p.t, queryRows(context.Background(), p.server.db, func(rows *sql.Rows) error {
		values = append(values, "")
		return rows.Scan(&values[len(values)-1])
	}, query, order))
	return values
}

// checkOrder requires one effect for a done call and none for any other, and one commit of the hook for each result.
func (p *simulatedPlatform) checkOrder(order *simulatedOrder) {
	var results []Result[string, int64]
	if !order.isRolledBack {
		results = append(results, p.waitForResult(order, "id"))
	}
	if order.isRedriven {
		p.server.counters["redriven"]++
		results = append(results, p.waitForResult(order, "redrives"))
	}
	var receipts, hookStates []string
	for _, result := range results {
		p.server.counters[result.State.String()]++
		require.True(p.t, result.State == callkernel.StateDone || errors.Is(result.Err, errDeclined) ||
			order.isCancelled && result.State == callkernel.StateCancelled, "%s is %s: %v", order.name, result.State, result.Err)
		if result.State == callkernel.StateDone {
			receipts = append(receipts, fmt.Sprint(result.Response))
		}
		if order.method == charge {
			hookStates = append(hookStates, result.State.String())
		}
	}
	require.Equal(p.t, receipts, p.listValues(`SELECT receipt FROM charges WHERE order_id = $1`, order.name), "the effects of %s", order.name)
	require.ElementsMatch(p.t, hookStates, p.listValues(`SELECT state FROM results WHERE order_id = $1`, order.name), "the hooks of %s", order.name)
	require.Len(p.t, p.listValues(`SELECT id::text FROM callkernel_calls WHERE request = convert_to(to_json($1::text)::text, 'UTF8')`, order.name),
		len(results), "the calls of %s", order.name)
}
