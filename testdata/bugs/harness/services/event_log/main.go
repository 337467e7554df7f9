// Command event_log is one process of the service "booking" or "payments". It records each call, result, timer and tick as a row with its time.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

type order struct {
	Name    string `json:"name"`
	SleepMs int    `json:"sleep_ms"`
}

type request struct {
	order
	SQL          string    `json:"sql"`
	Method       string    `json:"method"`
	ID           ck.CallID `json:"id"`
	Key          string    `json:"key"`
	TimeoutMs    int       `json:"timeout_ms"`
	DelayMs      int       `json:"delay_ms"`
	PaddingBytes int       `json:"padding_bytes"`
	// WorkMs is the duration of the other work of the transaction function.
	WorkMs int `json:"work_ms"`
}

var (
	methods = map[string]*ck.Method[order, string]{
		"charge":  ck.NewMethod[order, string]("payments", "charge", ck.WithOptionalRoutingKey()),
		"sleep":   ck.NewMethod[order, string]("payments", "sleep", ck.WithOptionalRoutingKey()),
		"approve": ck.NewMethod[order, string]("payments", "approve", ck.WithOptionalRoutingKey()),
	}
	tickMethod     = ck.NewMethod[ck.Tick, string]("payments", "tick", ck.WithOptionalRoutingKey())
	approval       = ck.NewSignal[bool]("approval")
	reminder       = ck.NewTimer[string]("reminder")
	cron           = flag.String("cron", "", "expression of a schedule")
	firesAllMissed = flag.Bool("fire-all-missed", false, "give the schedule the policy FireAllMissed")
	host           kernelHost
)

func insertEvent(ctx context.Context, tx *ck.Tx, kind, name string, value any) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO events VALUES (?, ?, ?, ?)", kind, name, value, time.Now().UnixMilli())
	return err
}

func buildCommitFunc(received order) ck.CommitFunc[string] {
	return func(ctx context.Context, tx *ck.Tx) (string, error) {
		return received.Name, insertEvent(ctx, tx, "charge", received.Name, nil)
	}
}

func registerHandlers(k *ck.Kernel) {
	methods["charge"].HandleTx(k, func(ctx context.Context, tx *ck.Tx, received order) (string, error) {
		return buildCommitFunc(received)(ctx, tx)
	})
	methods["sleep"].Handle(k, func(ctx context.Context, run *ck.Run, received order) (ck.CommitFunc[string], error) {
		return buildCommitFunc(received), run.Sleep(ctx, "sleep", convertMilliseconds(received.SleepMs))
	})
	methods["approve"].Handle(k, func(ctx context.Context, run *ck.Run, received order) (ck.CommitFunc[string], error) {
		_, err := approval.Wait(ctx, run, "approval")
		return buildCommitFunc(received), err
	})
	tickMethod.HandleTx(k, func(ctx context.Context, tx *ck.Tx, tick ck.Tick) (string, error) {
		return "", insertEvent(ctx, tx, "tick", tick.Schedule, tick.Time.Unix())
	})
}

func setUpInstance(ctx context.Context, k *ck.Kernel) error {
	if k.Instance().Service == "payments" {
		registerHandlers(k)
	}
	for _, method := range methods {
		method.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[order, string]) error {
			return insertEvent(ctx, tx, "result", result.Request.Name, result.State.String())
		})
	}
	reminder.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, name string) error {
		return insertEvent(ctx, tx, "fire", name, nil)
	})
	if *cron != "" {
		schedule := ck.Schedule{Name: "schedule", Cron: *cron, Overlap: ck.AllowOverlap}
		if *firesAllMissed {
			schedule.Missed = ck.FireAllMissed
		}
		ck.DeclareSchedule(k, schedule, tickMethod)
	}
	return migrateSchema(ctx, k,
		"CREATE TABLE IF NOT EXISTS events (kind, name, value, time_ms); CREATE TABLE IF NOT EXISTS padding (id INTEGER PRIMARY KEY, data)")
}

func addCall(ctx context.Context, tx *ck.Tx, received request) (id ck.CallID, err error) {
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
	var options []ck.CallOption
	if received.Key != "" {
		options = append(options, ck.WithIdempotencyKey(received.Key))
	}
	if received.TimeoutMs > 0 {
		options = append(options, ck.WithTimeout(convertMilliseconds(received.TimeoutMs)))
	}
	return methods[received.Method].Call(ctx, tx, received.order, options...)
}

func executeRequest(operation string, received request) (result any, err error) {
	if operation == "time" {
		return time.Now().Unix(), nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	kernels := host.listKernels()
	if len(kernels) == 0 {
		return nil, ck.ErrMoved
	}
	k := kernels[0]
	switch operation {
	case "stats":
		return k.GetStats(ctx)
	case "status":
		status, err := k.GetStatus(ctx, received.ID)
		return map[string]any{"state": status.State, "code": ck.GetCode(status.Err), "revision": status.Revision}, err
	case "view":
		err = k.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			result, err = queryRows(ctx, tx, received.SQL)
			time.Sleep(convertMilliseconds(received.WorkMs))
			return err
		})
		return result, err
	}
	err = k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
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

func main() {
	config := ck.NodeConfig{Directory: loadDirectory("directory.yaml"), Setup: setUpInstance, Insecure: true}
	flag.StringVar(&config.Name, "name", "", "the name in directory.yaml")
	flag.StringVar(&config.DataDirectory, "data", "", "directory of the database")
	flag.DurationVar(&config.Retention, "retention", 0, "Retention")
	flag.DurationVar(&config.IdempotencyKeyRetention, "key-retention", 0, "IdempotencyKeyRetention")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	usesOpen := flag.Bool("open", false, "use Open instead of OpenNode")
	flag.Parse()
	host = openKernelHost(config, *usesOpen)
	host.serveUntilTermination(*httpAddress, newCommandHandler(func(httpRequest *http.Request, received request) any {
		return buildReply(executeRequest(httpRequest.URL.Path[1:], received))
	}))
}
