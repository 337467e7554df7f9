// Command ledger is one node of the service "ledger". It runs the SQL of each request in a transaction or in a short handler.
package main

import (
	"context"
	"crypto/sha3"
	"database/sql"
	"encoding/json"
	"flag"
	"net/http"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// step is one action of a transaction function.
type step struct {
	SQL string `json:"sql"`
	// An argument {"seed": S, "size": N} stands for the first N bytes of SHAKE128(S).
	Arguments []any `json:"arguments"`
	IsQuery   bool  `json:"is_query"`
	// RowSQL runs after each row of a query, with the row's first column as its argument.
	RowSQL  string `json:"row_sql"`
	SleepMs int    `json:"sleep_ms"`
}

type request struct {
	Instance string `json:"instance"`
	// Mode is "update", "migrate", "view" or "call".
	Mode      string `json:"mode"`
	Steps     []step `json:"steps"`
	Key       string `json:"key"`
	TimeoutMs int    `json:"timeout_ms"`
}

var (
	runMethod = ck.NewMethod[string, string]("ledger", "run")
	host      kernelHost
	// registerCaseHandlers can be replaced by a case.
	registerCaseHandlers = func(*ck.Kernel) {}
)

func expandArguments(arguments []any) (expanded []any) {
	for _, argument := range arguments {
		switch value := argument.(type) {
		case map[string]any:
			argument = sha3.SumSHAKE128([]byte(value["seed"].(string)), int(value["size"].(float64)))
		case float64:
			argument = int64(value)
		}
		expanded = append(expanded, argument)
	}
	return expanded
}

func runQuery(ctx context.Context, db *sql.DB, current step) ([][]any, error) {
	rows, err := db.QueryContext(ctx, current.SQL, expandArguments(current.Arguments)...)
	if err != nil {
		return nil, err
	}
	return scanRows(rows, func(row []any) (err error) {
		if current.RowSQL != "" {
			_, err = db.ExecContext(ctx, current.RowSQL, row[0])
		}
		return err
	})
}

// runSteps returns the rows of all queries.
func runSteps(ctx context.Context, tx *ck.Tx, steps []step) (result [][]any, err error) {
	db := tx.DB()
	for _, current := range steps {
		var rows [][]any
		switch {
		case current.SleepMs > 0:
			time.Sleep(convertMilliseconds(current.SleepMs))
		case current.IsQuery:
			rows, err = runQuery(ctx, db, current)
		default:
			_, err = db.ExecContext(ctx, current.SQL, expandArguments(current.Arguments)...)
		}
		if err != nil {
			return nil, err
		}
		result = append(result, rows...)
	}
	return result, nil
}

func setUpInstance(_ context.Context, k *ck.Kernel) error {
	registerCaseHandlers(k)
	runMethod.HandleTx(k, func(ctx context.Context, tx *ck.Tx, encoded string) (string, error) {
		var steps []step
		err := json.Unmarshal([]byte(encoded), &steps)
		if err == nil {
			_, err = runSteps(ctx, tx, steps)
		}
		if err != nil {
			return "", ck.Permanent(err)
		}
		return "ok", nil
	})
	return nil
}

func executeRequest(received request) (result any, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), convertMilliseconds(received.TimeoutMs))
	defer cancel()
	if received.Mode == "call" {
		encoded, _ := json.Marshal(received.Steps)
		if host.node == nil {
			return runMethod.CallAndWait(ctx, host.listKernels()[0], string(encoded))
		}
		return runMethod.SubmitAndWait(ctx, host.node, received.Key, string(encoded))
	}
	k := findKernel(host.listKernels(), received.Instance)
	if k == nil {
		return nil, ck.ErrMoved
	}
	run := map[string]func(context.Context, ck.TxFunc) error{"update": k.Update, "migrate": k.Migrate, "view": k.View}[received.Mode]
	err = run(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		result, err = runSteps(ctx, tx, received.Steps)
		return err
	})
	return result, err
}

func getNodeStats(request *http.Request) (any, error) {
	if host.node != nil {
		return host.node.GetStats(), nil
	}
	stats, err := host.listKernels()[0].GetStats(request.Context())
	return stats.Node, err
}

func main() {
	config := ck.NodeConfig{Directory: loadDirectory("directory.yaml"), Setup: setUpInstance, Insecure: true}
	flag.StringVar(&config.Name, "name", "", "the node's name in directory.yaml")
	flag.StringVar(&config.DataDirectory, "data", "", "NodeConfig.DataDirectory")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	usesOpen := flag.Bool("open", false, "use Open instead of OpenNode")
	flag.Parse()
	host = openKernelHost(config, *usesOpen)
	http.Handle("/sql", newCommandHandler(func(_ *http.Request, received request) any { return buildReply(executeRequest(received)) }))
	http.Handle("/stats", newRequestHandler(getNodeStats))
	host.serveUntilTermination(*httpAddress, nil)
}
