//go:build ignore

// Command service is one process of the service "booking" or "payments". It uses only the public API, and exposes it over HTTP on loopback.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type order struct {
	Name    string `json:"name"`
	SleepMs int    `json:"sleep_ms"`
}

type request struct {
	order
	SQL          string            `json:"sql"`
	Method       string            `json:"method"`
	ID           callkernel.CallID `json:"id"`
	Key          string            `json:"key"`
	TimeoutMs    int               `json:"timeout_ms"`
	DelayMs      int               `json:"delay_ms"`
	PaddingBytes int               `json:"padding_bytes"`
	// WorkMs is the duration of the other work of the transaction function.
	WorkMs int `json:"work_ms"`
}

var (
	methods = map[string]*callkernel.Method[order, string]{
		"charge":  callkernel.NewMethod[order, string]("payments", "charge", callkernel.WithOptionalRoutingKey()),
		"sleep":   callkernel.NewMethod[order, string]("payments", "sleep", callkernel.WithOptionalRoutingKey()),
		"approve": callkernel.NewMethod[order, string]("payments", "approve", callkernel.WithOptionalRoutingKey()),
	}
	tickMethod  = callkernel.NewMethod[callkernel.Tick, string]("payments", "tick", callkernel.WithOptionalRoutingKey())
	approval    = callkernel.NewSignal[bool]("approval")
	reminder    = callkernel.NewTimer[string]("reminder")
	cron        = flag.String("cron", "", "expression of a schedule")
	listKernels func() []*callkernel.Kernel
)

func convertMilliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }

func insertEvent(ctx context.Context, tx *callkernel.Tx, kind, name string, value any) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO events VALUES (?, ?, ?, ?)", kind, name, value, time.Now().UnixMilli())
	return err
}

func buildCommitFunc(received order) callkernel.CommitFunc[string] {
	return func(ctx context.Context, tx *callkernel.Tx) (string, error) {
		return received.Name, insertEvent(ctx, tx, "charge", received.Name, nil)
	}
}

func registerHandlers(k *callkernel.Kernel) {
	methods["charge"].HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, received order) (string, error) {
		return buildCommitFunc(received)(ctx, tx)
	})
	methods["sleep"].Handle(k, func(ctx context.Context, run *callkernel.Run, received order) (callkernel.CommitFunc[string], error) {
		return buildCommitFunc(received), run.Sleep(ctx, "sleep", convertMilliseconds(received.SleepMs))
	})
	methods["approve"].Handle(k, func(ctx context.Context, run *callkernel.Run, received order) (callkernel.CommitFunc[string], error) {
		_, err := approval.Wait(ctx, run, "approval")
		return buildCommitFunc(received), err
	})
	tickMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (string, error) {
		return "", insertEvent(ctx, tx, "tick", tick.Schedule, tick.Time.Unix())
	})
}

func setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service == "payments" {
		registerHandlers(k)
	}
	for _, method := range methods {
		method.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[order, string]) error {
			return insertEvent(ctx, tx, "result", result.Request.Name, result.State.String())
		})
	}
	reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, name string) error {
		return insertEvent(ctx, tx, "fire", name, nil)
	})
	if *cron != "" {
		callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "schedule", Cron: *cron, Overlap: callkernel.AllowOverlap}, tickMethod)
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS events (kind, name, value, time_ms); CREATE TABLE IF NOT EXISTS padding (id INTEGER PRIMARY KEY, data)")
		return err
	})
}

func queryRows(ctx context.Context, tx *callkernel.Tx, query string) ([][]any, error) {
	rows, err := tx.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	result := [][]any{}
	for rows.Next() {
		row, targets := make([]any, len(columns)), make([]any, len(columns))
		for index := range row {
			targets[index] = &row[index]
		}
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		result = append(result, row)
	}
	return result, rows.Err()
}

func addCall(ctx context.Context, tx *callkernel.Tx, received request) (id callkernel.CallID, err error) {
	time.Sleep(convertMilliseconds(received.WorkMs))
	if received.PaddingBytes > 0 {
		_, err = tx.ExecContext(ctx, "REPLACE INTO padding VALUES (random() % 8, randomblob(?))", received.PaddingBytes)
	}
	if err = errors.Join(err, insertEvent(ctx, tx, "request", received.Name, received.Method)); err != nil {
		return id, err
	}
	if received.Method == "timer" {
		return reminder.Set(ctx, tx, convertMilliseconds(received.DelayMs), received.Name)
	}
	var options []callkernel.CallOption
	if received.Key != "" {
		options = append(options, callkernel.WithIdempotencyKey(received.Key))
	}
	if received.TimeoutMs > 0 {
		options = append(options, callkernel.WithTimeout(convertMilliseconds(received.TimeoutMs)))
	}
	return methods[received.Method].Call(ctx, tx, received.order, options...)
}

func executeRequest(operation string, received request) (result any, err error) {
	if operation == "time" {
		return time.Now().Unix(), nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	kernels := listKernels()
	if len(kernels) == 0 {
		return nil, callkernel.ErrMoved
	}
	k := kernels[0]
	switch operation {
	case "stats":
		return k.GetStats(ctx)
	case "status":
		status, err := k.GetStatus(ctx, received.ID)
		return map[string]any{"state": status.State, "code": callkernel.GetCode(status.Err), "revision": status.Revision}, err
	case "view":
		err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			result, err = queryRows(ctx, tx, received.SQL)
			time.Sleep(convertMilliseconds(received.WorkMs))
			return err
		})
		return result, err
	}
	err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		switch operation {
		case "update":
			_, err = tx.ExecContext(ctx, received.SQL)
		case "call":
			result, err = addCall(ctx, tx, received)
		case "cancel":
			_, err = tx.Cancel(ctx, received.ID)
		case "signal":
			err = approval.Send(ctx, tx, received.ID, true)
		default:
			err = fmt.Errorf("unknown operation %q", operation)
		}
		return err
	})
	return result, err
}

func handleRequest(w http.ResponseWriter, r *http.Request) {
	var received request
	var result any
	err := json.NewDecoder(r.Body).Decode(&received)
	if err == nil {
		result, err = executeRequest(r.URL.Path[1:], received)
	}
	reply := map[string]any{"value": result}
	if err != nil {
		reply = map[string]any{"code": callkernel.GetCode(err), "error": err.Error(), "is_unknown": errors.Is(err, callkernel.ErrSyncFailed)}
	}
	json.NewEncoder(w).Encode(reply)
}

func main() {
	name := flag.String("name", "", "the name in directory.yaml")
	dataDirectory := flag.String("data", "", "directory of the database")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	usesNode := flag.Bool("node", false, "use OpenNode instead of Open")
	retention := flag.Duration("retention", 0, "Retention")
	keyRetention := flag.Duration("key-retention", 0, "IdempotencyKeyRetention")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	ctx := context.Background()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	var process interface {
		Done() <-chan struct{}
		Err() error
	}
	var shutDown func(context.Context) error
	if *usesNode {
		node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
			Name: *name, DataDirectory: *dataDirectory, Directory: directory, Setup: setUpInstance, Insecure: true, Development: true,
			Retention: *retention, IdempotencyKeyRetention: *keyRetention,
		})
		if err != nil {
			log.Fatal("FATAL OpenNode: ", err)
		}
		process, shutDown, listKernels = node, node.ShutdownForRestart, node.ListKernels
	} else {
		k, err := callkernel.Open(ctx, callkernel.Config{
			Instance: *name, Path: *dataDirectory + "/" + *name + ".db", Directory: directory, Insecure: true, Development: true,
			Retention: *retention, IdempotencyKeyRetention: *keyRetention,
		})
		if err != nil {
			log.Fatal("FATAL Open: ", err)
		}
		if err := errors.Join(setUpInstance(ctx, k), k.Start(ctx)); err != nil {
			log.Fatal("FATAL Start: ", err)
		}
		process, shutDown, listKernels = k, k.Shutdown, func() []*callkernel.Kernel { return []*callkernel.Kernel{k} }
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	go func() { log.Fatal(http.ListenAndServe(*httpAddress, http.HandlerFunc(handleRequest))) }()
	select {
	case <-process.Done():
		err := process.Err()
		shutDown(ctx)
		log.Fatal("FATAL stopped: ", err)
	case <-signals:
		log.Print("shutdown: ", shutDown(ctx))
	}
}
