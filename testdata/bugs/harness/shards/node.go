//go:build ignore

// A node of the services "payments" and "booking". Usage: node NAME CONTROL_ADDRESS. It reads NAME.json, and compiles with b445def9 too.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

// charge and hold insert their key. hold first waits until the file "released" exists. ping has no effect.
var (
	charge = callkernel.NewMethod[string, string]("payments", "charge")
	hold   = callkernel.NewMethod[string, string]("payments", "hold")
	ping   = callkernel.NewMethod[string, string]("payments", "ping")
)

func insertRow(ctx context.Context, tx *callkernel.Tx, key string) (string, error) {
	_, err := tx.ExecContext(ctx, `INSERT INTO charges VALUES (?)`, key)
	return key, err
}

func setUpKernel(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service == "payments" {
		charge.HandleTx(k, insertRow)
		ping.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, key string) (string, error) { return key, nil })
		hold.Handle(k, func(ctx context.Context, _ *callkernel.Run, key string) (callkernel.CommitFunc[string], error) {
			for _, err := os.Stat("released"); err != nil && ctx.Err() == nil; _, err = os.Stat("released") {
				time.Sleep(20 * time.Millisecond)
			}
			return func(ctx context.Context, tx *callkernel.Tx) (string, error) { return insertRow(ctx, tx, key) }, ctx.Err()
		})
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS charges (key TEXT)`)
		return err
	})
}

// listRows returns the keys with their shards, for each instance that the node runs.
func listRows(ctx context.Context, node *callkernel.Node) (map[string]json.RawMessage, error) {
	rows := map[string]json.RawMessage{}
	for _, k := range node.ListKernels() {
		var encoded string
		if err := k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT json_group_array(json_array(key, callkernel_shard(key))) FROM charges`).Scan(&encoded)
		}); err != nil {
			return nil, err
		}
		rows[k.Instance().Name] = json.RawMessage(encoded)
	}
	return rows, nil
}

// startSubmissions starts 2,500 concurrent submissions with keys of the shards from 512 on.
func startSubmissions(node *callkernel.Node) {
	for index, count := 0, 0; count < 2500; index++ {
		if key := fmt.Sprint("waiting-", index); callkernel.GetShard(key) >= 512 {
			count++
			go ping.Submit(context.Background(), node, key, key, callkernel.WithRoutingKey(key))
		}
	}
}

// laterOperations is filled by instance_calls.go.
var laterOperations = map[string]func(ctx context.Context, node *callkernel.Node, key string) (any, error){}

func executeOperation(ctx context.Context, node *callkernel.Node, operation, key string) (any, error) {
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
		return callkernel.GetShard(key), nil
	case "start-submissions":
		startSubmissions(node)
		return true, nil
	case "submit-and-cancel":
		id, err := ping.Submit(ctx, node, key, key, callkernel.WithRoutingKey(key), callkernel.WithDelay(time.Hour))
		if err == nil {
			_, err = node.Cancel(ctx, id)
		}
		if err != nil {
			return nil, err
		}
		status, err := node.GetStatus(ctx, id)
		return status.State.String(), err
	case "hold":
		id, err := hold.Submit(ctx, node, key, key, callkernel.WithRoutingKey(key))
		return id.String(), err
	case "charge":
		id, err := charge.Submit(ctx, node, key, key, callkernel.WithRoutingKey(key))
		if err == nil {
			_, err = charge.WaitAt(ctx, node, id)
		}
		return id.String(), err
	}
	return nil, fmt.Errorf("unknown operation %q", operation)
}

func main() {
	name := os.Args[1]
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	directory, err := callkernel.LoadDirectory(name + ".json")
	if err != nil {
		log.Fatal(err)
	}
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: name, DataDirectory: name, Directory: directory, Insecure: true, Setup: setUpKernel, ShutdownGracePeriod: 100 * time.Millisecond,
	})
	if err == nil {
		_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true})
	}
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		log.Fatal(http.ListenAndServe(os.Args[2], http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			timeout, _ := time.ParseDuration(request.FormValue("timeout"))
			ctx, cancel := context.WithTimeout(request.Context(), timeout)
			defer cancel()
			value, err := executeOperation(ctx, node, strings.TrimPrefix(request.URL.Path, "/"), request.FormValue("key"))
			response := map[string]any{"value": value}
			if err != nil {
				response = map[string]any{"error": err.Error()}
			}
			json.NewEncoder(writer).Encode(response)
		})))
	}()
	<-ctx.Done()
	shutdownCtx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := node.Shutdown(shutdownCtx); err != nil {
		log.Fatal(err)
	}
}
