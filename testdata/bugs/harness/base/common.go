// The files of this directory are part of every test program. This one compiles against every revision that a case uses.

package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"log"
	"net/http"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// process is a Node, or a Kernel from Open.
type process interface {
	Done() <-chan struct{}
	Err() error
	Shutdown(context.Context) error
}

func init() { log.SetFlags(log.Ltime | log.Lmicroseconds) }

func exitOnError(err error) {
	if err != nil {
		log.Fatal("FATAL ", err)
	}
}

func convertMilliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }

func loadDirectory(path string) *ck.Directory {
	directory, err := ck.LoadDirectory(path)
	exitOnError(err)
	return directory
}

// setOptionalField sets the field name of the struct that config points to, unless the library's revision lacks it.
func setOptionalField(config any, name string, value any) {
	if field := reflect.ValueOf(config).Elem().FieldByName(name); field.IsValid() {
		field.Set(reflect.ValueOf(value))
	}
}

// applyInitSetting sets Development in a Config or a NodeConfig, unless the driver has called require_init.
func applyInitSetting[Config any](config Config) Config {
	setOptionalField(&config, "Development", os.Getenv("REQUIRE_INIT") == "")
	return config
}

// scanRows reads and closes rows. If afterRow is not nil, it runs after each row, while the rows are open.
func scanRows(rows *sql.Rows, afterRow func(row []any) error) ([][]any, error) {
	defer rows.Close()
	columns, err := rows.Columns()
	result := [][]any{}
	for err == nil && rows.Next() {
		row, targets := make([]any, len(columns)), make([]any, len(columns))
		for index := range row {
			targets[index] = &row[index]
		}
		if err = rows.Scan(targets...); err == nil && afterRow != nil {
			err = afterRow(row)
		}
		result = append(result, row)
	}
	if err != nil {
		return nil, err
	}
	return result, rows.Err()
}

func queryRows(ctx context.Context, tx *ck.Tx, query string) ([][]any, error) {
	rows, err := tx.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	return scanRows(rows, nil)
}

// buildReply returns the JSON object that http_client.py expects.
func buildReply(value any, err error) map[string]any {
	if err != nil {
		return map[string]any{"code": ck.GetCode(err), "error": err.Error()}
	}
	return map[string]any{"value": value}
}

// writeJSON only logs an error, since the driver reports a missing response.
func writeJSON(writer http.ResponseWriter, body any) {
	if err := json.NewEncoder(writer).Encode(body); err != nil {
		log.Print("writing the response failed: ", err)
	}
}

// newRequestHandler responds with the reply for the results of execute.
func newRequestHandler(execute func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writeJSON(writer, buildReply(execute(request)))
	}
}

// newCommandHandler decodes the body of each request, and responds with the result of execute.
func newCommandHandler[Command any](execute func(*http.Request, Command) any) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var command Command
		if err := json.NewDecoder(request.Body).Decode(&command); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writeJSON(writer, execute(request, command))
	}
}

// startServer serves handler, or http.DefaultServeMux if that is nil.
func startServer(address string, handler http.Handler) {
	go func() { exitOnError(http.ListenAndServe(address, handler)) }()
}

// newTerminationContext returns a context that SIGTERM ends.
func newTerminationContext() context.Context {
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	return ctx
}

// waitForTermination returns at the end of ctx. It exits if running stops before.
func waitForTermination(ctx context.Context, running process) {
	select {
	case <-ctx.Done():
	case <-running.Done():
		log.Fatal("FATAL stopped: ", running.Err())
	}
}

func shutDownWithin(timeout time.Duration, shutDown func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return shutDown(ctx)
}
