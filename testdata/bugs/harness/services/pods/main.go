// Command pods is one node of the service "payments" or "booking". It takes commands as JSON on port 7200.
// SIGTERM calls Shutdown, and SIGUSR1 ShutdownForRestart. It exits with 0 if that returns nil, and with 10 for ErrReplicasNeeded.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

type chargeRequest struct {
	Key          string
	PaddingBytes int `json:",omitempty"`
	SleepMs      int `json:",omitempty"`
}

type command struct {
	Operation                               string
	Keys                                    []string
	PaddingBytes, TimeoutMs, SleepMs, Count int
	IsKeyless                               bool
}

var (
	// Both methods return a nonce that identifies their commit. The table has no unique constraint, so duplicates stay visible.
	charge     = ck.NewMethod[chargeRequest, string]("payments", "charge")
	slowCharge = ck.NewMethod[chargeRequest, string]("payments", "slow-charge")
)

func selectJSON(ctx context.Context, tx *ck.Tx, statement string) (json.RawMessage, error) {
	var text string
	err := tx.QueryRowContext(ctx, statement).Scan(&text)
	return json.RawMessage(text), err
}

func insertCharge(ctx context.Context, tx *ck.Tx, request chargeRequest) (string, error) {
	nonce := rand.Text()
	_, err := tx.ExecContext(ctx, "INSERT INTO charges VALUES (?, ?, randomblob(?))", request.Key, nonce, request.PaddingBytes)
	return nonce, err
}

func insertResult(ctx context.Context, tx *ck.Tx, result ck.Result[chargeRequest, string]) error {
	errorText := ""
	if result.Err != nil {
		errorText = result.Err.Error()
	}
	_, err := tx.ExecContext(ctx, "INSERT INTO results VALUES (?, ?, ?)", result.Request.Key, result.Response, errorText)
	return err
}

func setUpKernel(ctx context.Context, k *ck.Kernel) error {
	if k.Instance().Service == "payments" {
		charge.HandleTx(k, insertCharge)
		slowCharge.Handle(k, func(ctx context.Context, run *ck.Run, request chargeRequest) (ck.CommitFunc[string], error) {
			if err := run.Sleep(ctx, "sleep", convertMilliseconds(request.SleepMs)); err != nil {
				return nil, err
			}
			return func(ctx context.Context, tx *ck.Tx) (string, error) { return insertCharge(ctx, tx, request) }, nil
		})
	}
	charge.OnResult(k, insertResult)
	slowCharge.OnResult(k, insertResult)
	return migrateSchema(ctx, k, `CREATE TABLE IF NOT EXISTS charges (key, nonce, padding); CREATE INDEX IF NOT EXISTS charges_by_key ON charges (key);
		CREATE TABLE IF NOT EXISTS results (key, nonce, error)`)
}

func buildCall(c command, key string) (method *ck.Method[chargeRequest, string], request chargeRequest, options []ck.CallOption) {
	if method = charge; c.SleepMs > 0 {
		method = slowCharge
	}
	if !c.IsKeyless {
		options = append(options, ck.WithRoutingKey(key))
	}
	return method, chargeRequest{key, c.PaddingBytes, c.SleepMs}, options
}

func executeOperation(ctx context.Context, node *ck.Node, c command, key string) (any, error) {
	switch c.Operation {
	case "submit":
		method, request, options := buildCall(c, key)
		return method.SubmitAndWait(ctx, node, "request-"+key, request, options...)
	case "call": // Commits c.Count calls in one transaction, or waits for one call if c.Count is 0.
		k, err := node.GetKernel(ctx)
		if err != nil {
			return nil, err
		}
		if c.Count == 0 {
			method, request, options := buildCall(c, key)
			return method.CallAndWait(ctx, k, request, options...)
		}
		return c.Count, k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
			for range c.Count {
				method, request, options := buildCall(c, key+"-"+rand.Text()[:12])
				if _, err := method.Call(ctx, tx, request, options...); err != nil {
					return err
				}
			}
			return nil
		})
	case "select": // Runs the statement key, which returns one JSON value, on each instance of this node.
		values := map[string]json.RawMessage{}
		for _, k := range node.ListKernels() {
			if err := k.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
				values[k.Instance().Name], err = selectJSON(ctx, tx, key)
				return err
			}); err != nil {
				return nil, err
			}
		}
		return values, nil
	case "stats":
		return node.GetStats(), nil
	case "ready":
		return true, node.CheckReady()
	case "reload":
		return true, node.Config().Directory.Reload()
	case "ping":
		return true, nil
	}
	panic("unknown Operation " + c.Operation)
}

// serveCommand executes the operation for all keys concurrently, and returns one reply per key.
func serveCommand(ctx context.Context, node *ck.Node, c command) []map[string]any {
	ctx, cancel := context.WithTimeout(ctx, convertMilliseconds(c.TimeoutMs))
	defer cancel()
	replies := make([]map[string]any, len(c.Keys))
	var group sync.WaitGroup
	for index, key := range c.Keys {
		group.Go(func() { replies[index] = buildReply(executeOperation(ctx, node, c, key)) })
	}
	group.Wait()
	return replies
}

func main() {
	name, service, address := flag.String("name", "", "node name"), flag.String("service", "", "service name"), flag.String("address", "", "IP address")
	flag.Parse()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGUSR1)
	config := applyInitSetting(ck.NodeConfig{
		Name: *name, Service: *service, DataDirectory: "data/" + *name, Directory: loadDirectory("directory.json"), ListenAddress: *address + ":7000",
		TLS: newTLSConfig(*service), Setup: setUpKernel,
	})
	declareResultHook(&config, charge)
	declareResultHook(&config, slowCharge)
	node, err := ck.OpenNode(context.Background(), config)
	exitOnError(err)
	_, err = admin.StartNode(node, admin.Options{ListenAddress: *address + ":7100"})
	exitOnError(err)
	startServer(*address+":7200", newCommandHandler(func(request *http.Request, c command) any { return serveCommand(request.Context(), node, c) }))
	shutDown := node.Shutdown
	if <-signals == syscall.SIGUSR1 {
		shutDown = node.ShutdownForRestart
	}
	log.Print("Shutdown begins")
	if err = shutDown(context.Background()); errors.Is(err, ck.ErrReplicasNeeded) {
		log.Print(err)
		os.Exit(10)
	}
	exitOnError(err)
	log.Print("Shutdown returned nil")
}
