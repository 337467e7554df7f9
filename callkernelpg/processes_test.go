package callkernelpg

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/pgserver"
)

var faultRounds = flag.Int("fault-rounds", 1, "rounds of TestGuaranteesHoldUnderFaults, of about 10 s each")

// nodeConfigVariable makes the test binary run a node. Its value is a processConfig.
const nodeConfigVariable = "CALLKERNELPG_TEST_NODE"

type processConfig struct {
	Name, DataDirectory, URL string
	Nodes                    []callkernel.Instance
	// HasFaults fails some commits and attempts.
	HasFaults, HasHook bool
}

func failSomeCommits(data []byte) writeOutcome {
	if isCommit(data) {
		return []writeOutcome{dropRequest, dropResponse, passWrite}[min(2, rand.IntN(200))]
	}
	return passWrite
}

// chargeWithFaults decides anew in each attempt, so an attempt that commits can race with one that fails the call.
func chargeWithFaults(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
	receipt, err := insertCharge(ctx, tx, order)
	switch rand.IntN(20) {
	case 0:
		return 0, callkernel.Permanent(errDeclined)
	case 1:
		return 0, errors.New("a temporary error")
	case 2, 3:
		time.Sleep(20 * time.Millisecond)
	}
	return receipt, err
}

func requireNoError[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// runNode exits once the test has closed its standard input.
func runNode(encodedConfig string) {
	var config processConfig
	requireNoError(0, json.Unmarshal([]byte(encodedConfig), &config))
	fault, handler, hook := writeFault(failSomeCommits), chargeWithFaults, insertResult
	if !config.HasFaults {
		fault, handler = func([]byte) writeOutcome { return passWrite }, insertCharge
	}
	if !config.HasHook {
		hook = nil
	}
	ctx, db := context.Background(), requireNoError(openFaultyDB(config.URL, fault))
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // Any end of it ends the node.
		os.Exit(0)
	}()
	service, _, _ := strings.Cut(config.Name, "-")
	store, err := Open(ctx, db, service, Options{IdleTimeout: 2 * time.Second})
	for ; err != nil; time.Sleep(50 * time.Millisecond) {
		store, err = Open(ctx, db, service, Options{IdleTimeout: 2 * time.Second})
	}
	node := requireNoError(callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: config.Name, DataDirectory: config.DataDirectory, Insecure: true, Development: true,
		Directory: requireNoError(callkernel.NewDirectoryWithServices(
			[]callkernel.Service{{Name: "booking", Instances: 2}, {Name: "payments", Instances: 3, Keyed: true}}, config.Nodes...)),
		Setup: func(ctx context.Context, k *callkernel.Kernel) error {
			attachment, err := store.Attach(ctx, k)
			if err == nil && service == "booking" {
				Relay(attachment, charge, hook)
			} else if err == nil {
				HandleTx(attachment, charge, handler)
			}
			return err
		},
	}))
	<-node.Done()
	log.Fatal(node.Err())
}

// deployment has the services booking and payments, each on three processes with three replicas, and a server of its own.
type deployment struct {
	tb        testing.TB
	server    *pgserver.Server
	db        *sql.DB
	store     *Store
	config    processConfig
	directory string
	processes map[string]*exec.Cmd
}

func startDeployment(tb testing.TB, config processConfig, settings ...string) *deployment {
	server, err := pgserver.Create(settings...)
	config.URL = createDatabase(tb, server, err)
	tb.Cleanup(server.Remove)
	d := &deployment{tb: tb, server: server, config: config, directory: tb.TempDir(), processes: map[string]*exec.Cmd{}}
	d.db, err = sql.Open("pgx", config.URL)
	require.NoError(tb, err)
	d.db.SetMaxIdleConns(64)
	tb.Cleanup(func() { assert.NoError(tb, d.db.Close()) })
	_, err = d.db.ExecContext(tb.Context(), applicationSchema+`; CREATE TABLE orders (order_id text, id uuid); CREATE TABLE cancels (id uuid)`)
	require.NoError(tb, err)
	d.store, err = Open(tb.Context(), d.db, "booking", Options{})
	require.NoError(tb, err)
	for index := range 6 {
		service := []string{"booking", "payments"}[index/3]
		d.config.Nodes = append(d.config.Nodes,
			callkernel.Instance{Name: fmt.Sprint(service, "-", index%3), Service: service, Address: kerneltest.ReserveAddress(tb)})
	}
	tb.Cleanup(func() {
		for name := range d.processes {
			if d.killNode(name); tb.Failed() {
				output, _ := os.ReadFile(filepath.Join(d.directory, name+".log")) // The log is optional.
				tb.Logf("%s printed:\n%s", name, output[max(0, len(output)-4<<10):])
			}
		}
	})
	for _, node := range d.config.Nodes {
		d.startNode(node.Name)
	}
	return d
}

func (d *deployment) startNode(name string) {
	config := d.config
	config.Name, config.DataDirectory = name, filepath.Join(d.directory, name)
	encoded, err := json.Marshal(config)
	require.NoError(d.tb, err)
	output, err := os.OpenFile(config.DataDirectory+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(d.tb, err)
	defer output.Close()
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), nodeConfigVariable+"="+string(encoded)), output
	_, err = command.StdinPipe()
	require.NoError(d.tb, errors.Join(err, command.Start()))
	d.processes[name] = command
}

func (d *deployment) killNode(name string) {
	process := d.processes[name]
	assert.NoError(d.tb, process.Process.Kill())
	assert.EqualError(d.tb, process.Wait(), "signal: killed", "%s has exited by itself", name)
}

func (d *deployment) queryInt(query string) (value int, err error) {
	err = d.db.QueryRowContext(d.tb.Context(), query).Scan(&value)
	return value, err
}

func (d *deployment) waitForCount(description, query string, isExpected func(int) bool) {
	kerneltest.WaitUntil(d.tb, description, func() bool {
		time.Sleep(20 * time.Millisecond)
		count, err := d.queryInt(query)
		return err == nil && isExpected(count)
	})
}

func (d *deployment) waitUntilFinished() {
	d.waitForCount("no call is pending", `SELECT count(*) FROM callkernel_calls WHERE state = 'pending'`, func(count int) bool { return count == 0 })
}

// waitForProgress returns once further calls have finished.
func (d *deployment) waitForProgress() {
	first := -1
	d.waitForCount("calls finish", `SELECT count(*) FROM results`, func(count int) bool {
		if first < 0 {
			first = count
		}
		return count >= first+30
	})
}

// commitOrder also returns the id if the commit has an unknown outcome. finish ends the transaction.
func (d *deployment) commitOrder(ctx context.Context, order string, finish func(*sql.Tx, ID) error) (ID, error) {
	tx, err := d.db.BeginTx(ctx, nil)
	if err != nil {
		return "", err
	}
	defer rollBack(tx)
	id, err := Call(ctx, d.store, tx, charge, order, callkernel.WithRoutingKey(order))
	if err == nil {
		_, err = tx.ExecContext(ctx, `INSERT INTO orders VALUES ($1, $2)`, order, id)
	}
	if err != nil {
		return "", err
	}
	return id, finish(tx, id)
}

func commitTx(tx *sql.Tx, _ ID) error { return tx.Commit() }

func (d *deployment) commitCancel(ctx context.Context, tx *sql.Tx, id ID) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO cancels VALUES ($1)`, id)
	if err = errors.Join(err, Cancel(ctx, d.store, tx, id)); err != nil {
		return errors.Join(err, tx.Rollback())
	}
	return tx.Commit()
}

// runClient returns the state that it expects of each call: that which it has seen, "none" after a rollback, or "" for any.
func (d *deployment) runClient(ctx context.Context, client int, isStopping *atomic.Bool) map[ID]string {
	expected := map[ID]string{}
	for index := 0; !isStopping.Load(); index++ {
		kind := rand.IntN(10)
		id, err := d.commitOrder(ctx, fmt.Sprint(client, "-", index), func(tx *sql.Tx, id ID) error {
			time.Sleep(rand.N(60 * time.Millisecond)) // Transactions commit in another order than that of their positions.
			switch kind {
			case 0:
				return tx.Rollback()
			case 1:
				return d.commitCancel(ctx, tx, id)
			}
			return tx.Commit()
		})
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		expected[id] = ""
		time.Sleep(rand.N(20 * time.Millisecond))
		switch kind {
		case 0:
			expected[id] = "none"
		case 1:
			expected[id] = "cancelled"
		case 2, 3:
			if tx, err := d.db.BeginTx(ctx, nil); err == nil {
				_ = d.commitCancel(ctx, tx, id) // The table cancels has the outcome.
			}
		default:
			if result, err := GetResult(ctx, d.store, d.db, charge, id); err == nil && result.State.IsFinal() {
				expected[id] = result.State.String()
			}
		}
	}
	return expected
}

// runFaultRound pauses and kills each node once, crashes PostgreSQL twice, and waits for progress after each fault.
func (d *deployment) runFaultRound() {
	for _, index := range rand.Perm(3) {
		names := []string{d.config.Nodes[index].Name, d.config.Nodes[3+index].Name}
		d.waitForProgress()
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, name := range names {
				require.NoError(d.tb, d.processes[name].Process.Signal(signal))
			}
			if signal == syscall.SIGSTOP {
				time.Sleep(2500 * time.Millisecond) // Usually a successor has then finished the runs of a paused leader.
			}
		}
		d.waitForProgress()
		if index > 0 {
			d.server.Crash()
		}
		for _, name := range names {
			d.killNode(name)
			d.startNode(name)
		}
		if index > 0 {
			require.NoError(d.tb, d.server.Start())
		}
	}
	d.waitForProgress()
}

// violationQueries count the rows that break a guarantee.
var violationQueries = map[string]string{
	"G1: a call exists exactly if its order has committed": `orders FULL JOIN callkernel_calls USING (id) WHERE order_id IS NULL OR state IS NULL`,
	"G1: a done call has one effect, and any other none": `orders JOIN callkernel_calls USING (id)
		LEFT JOIN (SELECT order_id, count(*) FROM charges GROUP BY order_id) c USING (order_id) WHERE coalesce(count, 0) <> (state = 'done')::int`,
	"G1: a rolled-back call has no effect":   `charges LEFT JOIN orders USING (order_id) WHERE id IS NULL`,
	"G1: the response is that of the effect": `results LEFT JOIN charges USING (order_id, receipt) WHERE state = 'done' AND charges.ctid IS NULL`,
	"G2: each call is final, and its hook has committed once with that state": `callkernel_calls
		FULL JOIN (SELECT id::uuid, state, count(*) FROM results GROUP BY id, state) r USING (id, state) WHERE count IS DISTINCT FROM 1 OR method IS NULL`,
	"G3: only a committed cancel stops a call": `callkernel_calls LEFT JOIN cancels USING (id) WHERE state = 'cancelled' AND cancels.ctid IS NULL`,
	"only a decline fails a call":              `callkernel_calls WHERE state = 'failed' AND error_code <> 'declined'`,
}

func (d *deployment) checkGuarantees() {
	for guarantee, rows := range violationQueries {
		count, err := d.queryInt(`SELECT count(*) FROM ` + rows)
		require.NoError(d.tb, err, guarantee)
		assert.Zero(d.tb, count, guarantee)
	}
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs six nodes for 15 s")
	}
	t.Parallel()
	// A crash of the server loses its unflushed log, but no write to a file.
	d := startDeployment(t, processConfig{HasFaults: true, HasHook: true}, "fsync=off")
	var isStopping atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer isStopping.Store(true)
	expectedStates := make([]map[ID]string, 12)
	for client := range expectedStates {
		clients.Go(func() { expectedStates[client] = d.runClient(t.Context(), client, &isStopping) })
	}
	for range *faultRounds {
		d.runFaultRound()
	}
	isStopping.Store(true)
	clients.Wait()
	d.waitUntilFinished()
	d.waitForCount("the outbox is empty", `SELECT count(*) FROM callkernel_outbox`, func(count int) bool { return count == 0 })

	d.checkGuarantees()
	states, countsByState := map[ID]string{}, map[string]int{}
	require.NoError(t, queryRows(t.Context(), d.db, func(rows *sql.Rows) error {
		var id, state string
		err := rows.Scan(&id, &state)
		states[ID(id)] = state
		countsByState[state]++
		return err
	}, `SELECT id::text, state FROM callkernel_calls`))
	for _, expected := range expectedStates {
		for id, expectedState := range expected {
			state, exists := states[id]
			assert.Equal(t, expectedState != "none", exists, "call %s", id)
			if exists && expectedState != "" {
				assert.Equal(t, expectedState, state, "call %s", id)
			}
		}
	}
	assert.Len(t, countsByState, 3, "some calls are done, some failed and some cancelled")
	slotCount, err := d.queryInt(`SELECT count(*) FROM callkernel_slots`)
	require.NoError(t, err)
	t.Logf("calls: %v; rows of callkernel_slots: %d", countsByState, slotCount)
}

// BenchmarkCalls measures calls from a transaction in PostgreSQL to an effect in PostgreSQL and back, with synced commits.
func BenchmarkCalls(b *testing.B) {
	for _, variant := range []struct {
		name        string
		clientCount int
		hasHook     bool
	}{{"one at a time", 1, true}, {"with hook", 32, true}, {"without hook", 32, false}} {
		b.Run(variant.name, func(b *testing.B) {
			d := startDeployment(b, processConfig{HasHook: variant.hasHook})
			var orderCount atomic.Int64
			var latencies []time.Duration
			runCalls := func(callCount int) {
				var clients sync.WaitGroup
				last := orderCount.Load() + int64(callCount)
				for range variant.clientCount {
					clients.Go(func() {
						for order := orderCount.Add(1); order <= last; order = orderCount.Add(1) {
							start := time.Now()
							id, err := d.commitOrder(b.Context(), fmt.Sprint(order), commitTx)
							if err == nil && variant.clientCount == 1 {
								_, err = Wait(b.Context(), d.store, charge, id)
								latencies = append(latencies, time.Since(start))
							}
							assert.NoError(b, err)
						}
					})
				}
				clients.Wait()
				d.waitUntilFinished()
			}
			runCalls(100)
			latencies = nil
			b.ResetTimer()
			runCalls(b.N)
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
			if slices.Sort(latencies); latencies != nil {
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			}
			chargeCount, err := d.queryInt(`SELECT count(*) FROM charges`)
			require.NoError(b, err)
			require.Equal(b, 100+b.N, chargeCount)
		})
	}
}
