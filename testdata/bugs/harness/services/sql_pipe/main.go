// Command sql_pipe DATABASE_PATH runs each JSON line of its input in Kernel.Update, and prints one JSON line with the result.
// A string argument "@RFC3339" becomes a time.Time. The end of the input causes a Shutdown.
package main

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

type request struct {
	SQL       string
	Arguments []any
}

type response struct {
	Columns []string `json:"columns"`
	Rows    [][]any  `json:"rows"`
	Error   string   `json:"error"`
	Seconds float64  `json:"seconds"`
}

func convertArgument(argument any) any {
	switch value := argument.(type) {
	case float64:
		return int64(value)
	case string:
		if text, isTime := strings.CutPrefix(value, "@"); isTime {
			instant, err := time.Parse(time.RFC3339Nano, text)
			exitOnError(err)
			return instant
		}
	}
	return argument
}

func runStatement(ctx context.Context, tx *ck.Tx, received request, result *response) error {
	*result = response{}
	startedAt := time.Now()
	defer func() { result.Seconds = time.Since(startedAt).Seconds() }()
	rows, err := tx.QueryContext(ctx, received.SQL, received.Arguments...)
	if err != nil {
		return err
	}
	result.Columns, _ = rows.Columns()
	if result.Rows, err = scanRows(rows, nil); len(result.Rows) == 0 {
		result.Rows = nil
	}
	return err
}

func main() {
	ctx := context.Background()
	k, err := ck.Open(ctx, applyInitSetting(ck.Config{Instance: "shop-1", Path: os.Args[1], Directory: newShopDirectory(), Insecure: true}))
	exitOnError(err)
	exitOnError(k.Start(ctx))
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var received request
		var result response
		exitOnError(decoder.Decode(&received))
		for index, argument := range received.Arguments {
			received.Arguments[index] = convertArgument(argument)
		}
		if err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error { return runStatement(ctx, tx, received, &result) }); err != nil {
			result.Error = err.Error()
		}
		exitOnError(json.NewEncoder(os.Stdout).Encode(result))
	}
	exitOnError(k.Shutdown(ctx))
}
