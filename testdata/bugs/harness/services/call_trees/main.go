// Command call_trees is one node of the service "front" or "ledger". Each request describes the steps and the children of its handler.
// SIGHUP reloads the directory, SIGTERM calls Shutdown, and SIGUSR1 ShutdownForRestart.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

type object = map[string]any

// operation is one request of a client to a node.
type operation struct {
	Kind      string          `json:"kind"`
	Name      string          `json:"name"`
	Key       string          `json:"key"`
	ID        string          `json:"id"`
	Instance  string          `json:"instance"`
	CancelID  json.RawMessage `json:"cancel_id"`
	WaitMs    int             `json:"wait_ms"`
	RollsBack bool            `json:"rolls_back"`
	Request   *Request        `json:"request"`
}

var errNoKernel = ck.NewError("no_kernel", "the node does not run the instance")

func convertStatus(s ck.Status) object {
	status := object{"state": s.State, "revision": s.Revision, "callee": s.Instance, "attempt": s.Attempt, "progress": s.Progress, "code": ck.GetCode(s.Err)}
	if s.Err != nil {
		status["message"] = s.Err.Error()
	}
	if !s.Redrives.IsZero() {
		status["redrives"] = s.Redrives
	}
	if !s.RedrivenAs.IsZero() {
		status["redriven_as"] = s.RedrivenAs
	}
	return status
}

// selectKernel returns the kernel of instance, or any kernel of node if instance is empty.
func selectKernel(node *ck.Node, instance string) *ck.Kernel {
	kernels := node.ListKernels()
	if instance == "" && len(kernels) > 0 {
		return kernels[rand.IntN(len(kernels))]
	}
	return findKernel(kernels, instance)
}

// applyUpdate increments the instance's counter, performs op, and stores answer in a row.
func applyUpdate(ctx context.Context, tx *ck.Tx, op operation, id ck.CallID, answer object) (err error) {
	if _, err = tx.ExecContext(ctx, "INSERT INTO counters VALUES (1, 1) ON CONFLICT DO UPDATE SET value = value + 1"); err != nil {
		return err
	}
	switch op.Kind {
	case "tx_call":
		answer["id"], err = methods[op.Request.Method].Call(ctx, tx, *op.Request, listOptions(*op.Request)...)
	case "tx_redrive":
		answer["id"], err = tx.Redrive(ctx, id, ck.RedriveOptions{})
	}
	if err == nil {
		err = insertRow(ctx, tx, "update", op.Name, id, answer)
	}
	if err == nil && op.RollsBack {
		err = ck.NewError("rollback", op.Name)
	}
	return err
}

func executeOnKernel(ctx context.Context, k *ck.Kernel, op operation, id ck.CallID, answer object) error {
	if op.Kind == "dump" {
		return k.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			answer["rows"], err = queryRows(ctx, tx, "SELECT kind, name, id, value, time FROM business ORDER BY rowid")
			return err
		})
	}
	var mutex sync.Mutex // Update can return while its function still runs.
	var latest object
	err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
		mutex.Lock()
		defer mutex.Unlock()
		latest = object{}
		return applyUpdate(ctx, tx, op, id, latest)
	})
	mutex.Lock()
	defer mutex.Unlock()
	maps.Copy(answer, latest)
	return err
}

func executeOperation(ctx context.Context, node *ck.Node, op operation, answer object) (err error) {
	id, _ := ck.ParseCallID(op.ID)
	switch op.Kind {
	case "submit":
		answer["id"], err = methods[op.Request.Method].Submit(ctx, node, op.Key, *op.Request, listOptions(*op.Request)...)
	case "submit_and_wait":
		answer["response"], err = methods[op.Request.Method].SubmitAndWait(ctx, node, op.Key, *op.Request, listOptions(*op.Request)...)
	case "wait":
		answer["response"], err = methods[op.Key].WaitAt(ctx, node, id)
	case "status":
		var status ck.Status
		if status, err = node.GetStatus(ctx, id); err == nil {
			answer["statuses"] = []object{convertStatus(status)}
		}
	case "watch":
		statuses := []object{}
		for status, watchErr := range node.WatchStatus(ctx, id) {
			if err = watchErr; err == nil {
				statuses = append(statuses, convertStatus(status))
			}
		}
		answer["statuses"] = statuses
	case "cancel":
		answer["cancel_id"], err = node.Cancel(ctx, id)
	case "wait_cancel":
		var cancelID ck.CancelID
		exitOnError(json.Unmarshal(op.CancelID, &cancelID))
		var outcome ck.CancelOutcome
		if outcome, err = node.WaitCancel(ctx, cancelID); err == nil {
			answer["stopped"], answer["state"] = outcome.Stopped, outcome.State
		}
	case "node_stats":
		answer["stats"], answer["is_ready"] = node.GetStats(), node.CheckReady() == nil
	case "dump", "increment", "tx_call", "tx_redrive":
		if k := selectKernel(node, op.Instance); k != nil {
			return executeOnKernel(ctx, k, op, id, answer)
		}
		return errNoKernel
	default:
		exitOnError(fmt.Errorf("unknown operation kind %q", op.Kind))
	}
	return err
}

func serveOperation(node *ck.Node, op operation) object {
	ctx, cancel := context.WithTimeout(context.Background(), convertMilliseconds(op.WaitMs))
	defer cancel()
	answer, startTime := object{}, getUnixSeconds()
	if err := executeOperation(ctx, node, op, answer); err != nil {
		answer["error"], answer["code"] = err.Error(), ck.GetCode(err)
		if errors.Is(err, ck.ErrSyncFailed) {
			answer["code"] = "commit_unknown"
		} else if ctx.Err() != nil && errors.Is(err, context.DeadlineExceeded) && ck.GetCode(err) == "" {
			answer["code"] = "context"
		}
	}
	answer["duration"] = getUnixSeconds() - startTime
	return answer
}

func main() {
	config := applyInitSetting(ck.NodeConfig{
		Directory: loadDirectory("directory.json"), Setup: setUpInstance, Insecure: true,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	flag.StringVar(&config.Name, "name", "", "node name")
	flag.StringVar(&config.Service, "service", "", "front or ledger")
	flag.StringVar(&config.DataDirectory, "data", "", "data directory")
	flag.DurationVar(&config.Retention, "retention", 0, "NodeConfig.Retention")
	flag.Parse()
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGUSR1)
	for _, method := range methods {
		declareResultHook(&config, method)
	}
	node, err := ck.OpenNode(context.Background(), config)
	exitOnError(err)
	http.Handle("/operation", newCommandHandler(func(_ *http.Request, op operation) any { return serveOperation(node, op) }))
	http.Handle("/init", newRequestHandler(func(request *http.Request) (any, error) {
		_, err := node.InitService(request.Context(), ck.InitOptions{})
		return true, err
	}))
	startServer(":8000", nil)
	for {
		select {
		case <-node.Done():
			exitOnError(fmt.Errorf("the node stopped without Shutdown: %w", node.Err()))
		case received := <-signals:
			if received == syscall.SIGHUP {
				exitOnError(config.Directory.Reload())
				continue
			}
			shutDown := node.Shutdown
			if received == syscall.SIGUSR1 {
				shutDown = node.ShutdownForRestart
			}
			exitOnError(shutDownWithin(30*time.Second, shutDown))
			return
		}
	}
}
