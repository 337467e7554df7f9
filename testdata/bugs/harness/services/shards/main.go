// Command shards NAME CONTROL_ADDRESS is a node of the services "payments" and "booking". It reads NAME.json.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

// charge and hold insert their key. hold first waits until the file "released" exists. ping has no effect.
var (
	charge = ck.NewMethod[string, string]("payments", "charge")
	hold   = ck.NewMethod[string, string]("payments", "hold")
	ping   = ck.NewMethod[string, string]("payments", "ping")
)

func insertRow(ctx context.Context, tx *ck.Tx, key string) (string, error) {
	_, err := tx.ExecContext(ctx, `INSERT INTO charges VALUES (?)`, key)
	return key, err
}

func setUpKernel(ctx context.Context, k *ck.Kernel) error {
	if k.Instance().Service == "payments" {
		charge.HandleTx(k, insertRow)
		ping.HandleTx(k, func(_ context.Context, _ *ck.Tx, key string) (string, error) { return key, nil })
		hold.Handle(k, func(ctx context.Context, _ *ck.Run, key string) (ck.CommitFunc[string], error) {
			for _, err := os.Stat("released"); err != nil && ctx.Err() == nil; _, err = os.Stat("released") {
				time.Sleep(20 * time.Millisecond)
			}
			return func(ctx context.Context, tx *ck.Tx) (string, error) { return insertRow(ctx, tx, key) }, ctx.Err()
		})
	}
	return migrateSchema(ctx, k, `CREATE TABLE IF NOT EXISTS charges (key TEXT)`)
}

// listRows returns the keys with their shards, for each instance that the node runs.
func listRows(ctx context.Context, node *ck.Node) (map[string]json.RawMessage, error) {
	rows := map[string]json.RawMessage{}
	for _, k := range node.ListKernels() {
		var encoded string
		if err := k.View(ctx, func(ctx context.Context, tx *ck.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT json_group_array(json_array(key, callkernel_shard(key))) FROM charges`).Scan(&encoded)
		}); err != nil {
			return nil, err
		}
		rows[k.Instance().Name] = json.RawMessage(encoded)
	}
	return rows, nil
}

// startSubmissions starts 2,500 concurrent submissions with keys of the shards from 512 on.
func startSubmissions(node *ck.Node) {
	for index, count := 0, 0; count < 2500; index++ {
		if key := fmt.Sprint("waiting-", index); ck.GetShard(key) >= 512 {
			count++
			go ping.Submit(context.Background(), node, key, key, ck.WithRoutingKey(key))
		}
	}
}

// laterOperations is filled by instance_calls.go.
var laterOperations = map[string]func(ctx context.Context, node *ck.Node, key string) (any, error){}

func executeOperation(ctx context.Context, node *ck.Node, operation, key string) (any, error) {
	if execute := laterOperations[operation]; execute != nil {
		return execute(ctx, node, key)
	}
	switch operation {
	case "reload":
		return true, node.Config().Directory.Reload()
	case "ready":
		return true, node.CheckReady()
	case "rows":
		return listRows(ctx, node)
	case "shard":
		return ck.GetShard(key), nil
	case "start-submissions":
		startSubmissions(node)
		return true, nil
	case "submit-and-cancel":
		id, err := ping.Submit(ctx, node, key, key, ck.WithRoutingKey(key), ck.WithDelay(time.Hour))
		if err == nil {
			_, err = node.Cancel(ctx, id)
		}
		if err != nil {
			return nil, err
		}
		status, err := node.GetStatus(ctx, id)
		return status.State.String(), err
	case "hold":
		id, err := hold.Submit(ctx, node, key, key, ck.WithRoutingKey(key))
		return id.String(), err
	case "charge-other-request":
		id, err := charge.Submit(ctx, node, key, "other", ck.WithRoutingKey(key))
		return id.String(), err
	case "charge":
		id, err := charge.Submit(ctx, node, key, key, ck.WithRoutingKey(key))
		if err == nil {
			_, err = charge.WaitAt(ctx, node, id)
		}
		return id.String(), err
	}
	return nil, fmt.Errorf("unknown operation %q", operation)
}

func main() {
	name, ctx := os.Args[1], newTerminationContext()
	node, err := ck.OpenNode(ctx, ck.NodeConfig{
		Name: name, DataDirectory: name, Directory: loadDirectory(name + ".json"), Insecure: true, Setup: setUpKernel, ShutdownGracePeriod: 100 * time.Millisecond,
	})
	exitOnError(err)
	_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true})
	exitOnError(err)
	startServer(os.Args[2], newRequestHandler(func(request *http.Request) (any, error) {
		timeout, _ := time.ParseDuration(request.FormValue("timeout"))
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		return executeOperation(ctx, node, strings.TrimPrefix(request.URL.Path, "/"), request.FormValue("key"))
	}))
	<-ctx.Done()
	exitOnError(shutDownWithin(time.Minute, node.Shutdown))
}
