//go:build ignore

// Command embeddingnode is one process of the service booking or payments, under Open or OpenNode. It uses only the public API.
package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelprom"
)

var (
	name          = flag.String("name", "", "node name")
	httpAddress   = flag.String("http", "", "address of the HTTP server for the driver")
	usesOpenNode  = flag.Bool("node", false, "use OpenNode instead of Open")
	schemaVersion = flag.Int("schema-version", 0, "NodeConfig.SchemaVersion")

	Book   = ck.NewMethod[string, string]("booking", "book")
	Charge = ck.NewMethod[string, string]("payments", "charge")
	Refund = ck.NewMethod[string, string]("payments", "refund")

	listKernels func() []*ck.Kernel
)

func insertEffect(ctx context.Context, tx *ck.Tx, key, effect string) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?)", key, effect)
	return err
}

func handleBooking(ctx context.Context, run *ck.Run, key string) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", key, ck.WithRoutingKey(key)); err != nil {
		return nil, err
	}
	if strings.HasPrefix(key, "fail") {
		return nil, ck.Permanent(ck.NewError("no_dock", "no dock is free"))
	}
	duration := 20 * time.Millisecond
	if strings.HasPrefix(key, "slow") {
		duration = time.Hour
	}
	commit := func(ctx context.Context, tx *ck.Tx) (string, error) { return key, insertEffect(ctx, tx, key, "booked") }
	return commit, run.Sleep(ctx, "latency", duration)
}

func setUpInstance(ctx context.Context, k *ck.Kernel) error {
	if k.Instance().Service == "booking" {
		Book.Handle(k, handleBooking)
		Book.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[string, string]) error {
			return insertEffect(ctx, tx, result.Request, "result:"+result.State.String())
		})
		Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[string, string]) error {
			_, err := Refund.Call(ctx, tx, child.Request, ck.WithSameInstanceAs(child.CallID))
			return err
		})
	} else {
		for effect, method := range map[string]*ck.Method[string, string]{"charge": Charge, "refund": Refund} {
			method.HandleTx(k, func(ctx context.Context, tx *ck.Tx, key string) (string, error) {
				return key, insertEffect(ctx, tx, key, effect)
			})
		}
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *ck.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS effects (key TEXT, effect TEXT)")
		return err
	})
}

// handleRoute passes the kernel that the parameter "instance" names to handler.
func handleRoute(path string, handler func(ctx context.Context, k *ck.Kernel, query url.Values) (any, error)) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
		defer cancel()
		var value any
		err := errors.New("this process does not run the instance")
		for _, k := range listKernels() {
			if k.Instance().Name == r.URL.Query().Get("instance") {
				value, err = handler(ctx, k, r.URL.Query())
			}
		}
		if err != nil {
			json.NewEncoder(w).Encode(map[string]any{"error": err.Error(), "code": ck.GetCode(err), "value": value})
			return
		}
		json.NewEncoder(w).Encode(map[string]any{"value": value})
	})
}

func callBooking(ctx context.Context, k *ck.Kernel, query url.Values) (any, error) {
	var id ck.CallID
	key := query.Get("key")
	err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		if id, err = Book.Call(ctx, tx, key, ck.WithRoutingKey(key), ck.WithLabel("ref", key)); err != nil {
			return err
		}
		return insertEffect(ctx, tx, key, "sent")
	})
	return id, err
}

func cancelCall(ctx context.Context, k *ck.Kernel, query url.Values) (any, error) {
	id, err := ck.ParseCallID(query.Get("id"))
	if err != nil {
		return nil, err
	}
	var cancelID ck.CancelID
	if err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return err
	}); err != nil {
		return nil, err
	}
	outcome, err := k.WaitCancel(ctx, cancelID)
	return outcome.Stopped, err
}

func scanRows(rows *sql.Rows, err error) ([][]any, error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	result := [][]any{}
	for rows.Next() {
		row, pointers := make([]any, len(columns)), make([]any, len(columns))
		for index := range row {
			pointers[index] = &row[index]
		}
		if err := rows.Scan(pointers...); err != nil {
			return nil, err
		}
		result = append(result, row)
	}
	return result, rows.Err()
}

// runStatements returns the rows or the error text of each parameter "statement".
func runStatements(ctx context.Context, k *ck.Kernel, query url.Values) (any, error) {
	var results []any
	mode := query.Get("mode")
	run := map[string]func(context.Context, ck.TxFunc) error{"view": k.View, "update": k.Update, "migrate": k.Migrate, "read-only": k.Update}[mode]
	err := run(ctx, func(ctx context.Context, tx *ck.Tx) error {
		results = nil
		runQuery := tx.DB().QueryContext
		if mode == "read-only" {
			nested, err := tx.DB().BeginTx(ctx, &sql.TxOptions{ReadOnly: true})
			if err != nil {
				return err
			}
			defer nested.Commit()
			runQuery = nested.QueryContext
		}
		for _, statement := range query["statement"] {
			if statement == "return error" {
				return errors.New("the function fails")
			} else if rows, err := scanRows(runQuery(ctx, statement)); err != nil {
				results = append(results, err.Error())
			} else {
				results = append(results, rows)
			}
		}
		return nil
	})
	return results, err
}

func exitOnError(operation string, err error) {
	if err != nil {
		log.Fatal(operation, ": ", err)
	}
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	directory, err := ck.LoadDirectory("directory.yaml")
	exitOnError("LoadDirectory", err)
	dataDirectory := "data/" + *name
	exitOnError("MkdirAll", os.MkdirAll(dataDirectory, 0o700))
	var process interface {
		Done() <-chan struct{}
		Err() error
		Shutdown(context.Context) error
	}
	if *usesOpenNode {
		node, err := ck.OpenNode(ctx, ck.NodeConfig{
			Name: *name, DataDirectory: dataDirectory, Directory: directory, Setup: setUpInstance, Insecure: true, Development: true, SchemaVersion: *schemaVersion,
		})
		exitOnError("OpenNode", err)
		_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true, Metrics: callkernelprom.NewNodeHandler(node)})
		exitOnError("StartNode", err)
		process, listKernels = node, node.ListKernels
	} else {
		k, err := ck.Open(ctx, ck.Config{Instance: *name, Path: dataDirectory + "/" + *name + ".db", Directory: directory, Insecure: true, Development: true})
		exitOnError("Open", err)
		_, err = admin.Start(k, admin.Options{AllowAnonymous: true, Metrics: callkernelprom.NewHandler(k)})
		exitOnError("admin.Start", err)
		exitOnError("Migrate", setUpInstance(ctx, k))
		exitOnError("Start", k.Start(ctx))
		process, listKernels = k, func() []*ck.Kernel { return []*ck.Kernel{k} }
	}
	handleRoute("/call", callBooking)
	handleRoute("/cancel", cancelCall)
	handleRoute("/sql", runStatements)
	go func() { log.Fatal(http.ListenAndServe(*httpAddress, nil)) }()
	select {
	case <-ctx.Done():
	case <-process.Done():
		log.Fatal("the process has stopped: ", process.Err())
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	log.Print("Shutdown: ", process.Shutdown(shutdownCtx))
}
