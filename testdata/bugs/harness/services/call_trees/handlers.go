package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Request is the payload of every method. It tells the handler what to do.
type Request struct {
	Name         string    `json:"name"`
	Method       string    `json:"method,omitempty"`
	RoutingKey   string    `json:"routing_key,omitempty"`
	TimeoutMs    int       `json:"timeout_ms,omitempty"`
	SleepMs      int       `json:"sleep_ms,omitempty"`
	WorkMs       int       `json:"work_ms,omitempty"`
	FirstWorkMs  int       `json:"first_work_ms,omitempty"`
	ItemCount    int       `json:"item_count,omitempty"`
	SortsItems   bool      `json:"sorts_items,omitempty"`
	ReportsWaits bool      `json:"reports_waits,omitempty"`
	FailUntil    float64   `json:"fail_until,omitempty"`
	Children     []Request `json:"children,omitempty"`
}

var methods = map[string]*ck.Method[Request, string]{}

func init() {
	for _, service := range []string{"front", "ledger"} {
		for _, name := range []string{"short", "long"} {
			methods[service+"."+name] = ck.NewMethod[Request, string](service, name)
		}
	}
}

func getUnixSeconds() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// insertRow writes to a table without a unique constraint, so a second commit stays visible.
func insertRow(ctx context.Context, tx *ck.Tx, kind, name string, id ck.CallID, value any) error {
	text, _ := json.Marshal(value)
	_, err := tx.ExecContext(ctx, "INSERT INTO business VALUES (?,?,?,?,?)", kind, name, id.String(), string(text), getUnixSeconds())
	return err
}

func listOptions(r Request) []ck.CallOption {
	options := []ck.CallOption{ck.WithAnyInstance(), ck.WithLabel("name", r.Name)}
	if r.RoutingKey != "" {
		options[0] = ck.WithRoutingKey(r.RoutingKey)
	}
	if r.TimeoutMs != 0 {
		options = append(options, ck.WithTimeout(convertMilliseconds(r.TimeoutMs)))
	}
	return options
}

func commitEffect(ctx context.Context, tx *ck.Tx, r Request, info ck.CallInfo) (string, error) {
	response := fmt.Sprint(rand.Uint64())
	err := insertRow(ctx, tx, "effect", r.Name, info.CallID, response)
	if getUnixSeconds() < r.FailUntil { // The error follows the INSERT, which must be rolled back.
		return "", ck.Permanent(ck.NewError("planned", r.Name))
	}
	return response, err
}

func handleShort(ctx context.Context, tx *ck.Tx, r Request) (string, error) {
	info, _ := ck.GetCallInfo(ctx)
	return commitEffect(ctx, tx, r, info)
}

// chargeItems runs one step for each entry of a map.
func chargeItems(ctx context.Context, run *ck.Run, r Request) error {
	prices := map[string]int{}
	for index := range r.ItemCount {
		prices[fmt.Sprint(r.Name, "-item-", index)] = index
	}
	items := maps.Keys(prices)
	if r.SortsItems {
		items = slices.Values(slices.Sorted(items))
	}
	for item := range items {
		if _, err := ck.Do(ctx, run, "charge-"+item, func(context.Context) (int, error) {
			time.Sleep(100 * time.Millisecond)
			return prices[item], nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func runChildren(ctx context.Context, run *ck.Run, r Request) (err error) {
	children := make([]*ck.Child[string], len(r.Children))
	for index, child := range r.Children {
		if children[index], err = methods[child.Method].CallChild(ctx, run, child.Name, child, listOptions(child)...); err != nil {
			return err
		}
	}
	for index, child := range children {
		if r.ReportsWaits {
			if err := run.ReportProgress(ctx, fmt.Sprint("1.", index)); err != nil {
				return err
			}
		}
		if _, err := child.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func handleLong(ctx context.Context, run *ck.Run, r Request) (ck.CommitFunc[string], error) {
	if _, err := ck.Do(ctx, run, "draw", func(context.Context) (string, error) { return fmt.Sprint(rand.Uint64()), nil }); err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "tolerated", func(context.Context) (int, error) {
		if rand.IntN(2) == 0 {
			return 0, ck.Permanent(ck.NewError("tolerated", fmt.Sprint(rand.Uint64())))
		}
		return 0, nil
	}); err != nil && ck.GetCode(err) != "tolerated" {
		return nil, err
	}
	if err := chargeItems(ctx, run, r); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "1"); err != nil {
		return nil, err
	}
	if err := runChildren(ctx, run, r); err != nil {
		return nil, err
	}
	if err := run.Sleep(ctx, "sleep", convertMilliseconds(r.SleepMs)); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "2"); err != nil {
		return nil, err
	}
	if run.Info().Attempt == 1 {
		time.Sleep(convertMilliseconds(r.FirstWorkMs))
	}
	time.Sleep(convertMilliseconds(r.WorkMs)) // Ignores ctx, so only the kernel can prevent the commit after a cancel.
	exitOnError(json.NewEncoder(os.Stdout).Encode(object{"step": "work", "time": getUnixSeconds(), "attempt": run.Info().Attempt}))
	return func(ctx context.Context, tx *ck.Tx) (string, error) { return commitEffect(ctx, tx, r, run.Info()) }, nil
}

func registerMethods(k *ck.Kernel) {
	service := k.Instance().Service
	methods[service+".short"].HandleTx(k, handleShort)
	methods[service+".long"].Handle(k, handleLong)
	methods[service+".long"].OnAbort(k, func(_ context.Context, run *ck.AbortedRun, r Request) (ck.TxFunc, error) {
		return func(ctx context.Context, tx *ck.Tx) error {
			return insertRow(ctx, tx, "abort", r.Name, run.Info().CallID, object{"state": run.State(), "key": run.IdempotencyKey()})
		}, nil
	})
	for _, method := range methods {
		method.OnResult(k, func(ctx context.Context, tx *ck.Tx, r ck.Result[Request, string]) error {
			status, err := tx.GetStatus(ctx, r.CallID)
			value := object{"state": r.State, "response": r.Response, "code": ck.GetCode(r.Err), "request": r.Request, "status": convertStatus(status)}
			return errors.Join(err, insertRow(ctx, tx, "result", r.Request.Name, r.CallID, value))
		})
		method.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, r ck.Result[Request, string]) error {
			callee, _, _ := strings.Cut(method.String(), ".")
			undo := Request{Name: r.Request.Name + "!undo", Method: callee + ".short"}
			id, err := methods[undo.Method].Call(ctx, tx, undo, ck.WithSameInstanceAs(r.CallID))
			return errors.Join(err, insertRow(ctx, tx, "compensate", r.Request.Name, r.CallID, id))
		})
	}
}

func setUpInstance(ctx context.Context, k *ck.Kernel) error {
	registerMethods(k)
	return migrateSchema(ctx, k, `CREATE TABLE IF NOT EXISTS business (kind, name, id, value, time);
		CREATE INDEX IF NOT EXISTS business_id ON business (id);
		CREATE TABLE IF NOT EXISTS counters (id INTEGER PRIMARY KEY, value)`)
}
