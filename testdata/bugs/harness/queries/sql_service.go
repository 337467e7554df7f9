//go:build ignore

// Command sql_service runs each JSON line of its input in Kernel.Update, and prints one JSON line with the result.
// A string argument "@RFC3339" becomes a time.Time. The end of the input causes a Shutdown.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net"
	"os"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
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

func queryRows(ctx context.Context, tx *callkernel.Tx, received request, result *response) error {
	*result = response{}
	startedAt := time.Now()
	defer func() { result.Seconds = time.Since(startedAt).Seconds() }()
	rows, err := tx.QueryContext(ctx, received.SQL, received.Arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	result.Columns, _ = rows.Columns()
	for rows.Next() {
		row, targets := make([]any, len(result.Columns)), make([]any, len(result.Columns))
		for index := range row {
			targets[index] = &row[index]
		}
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		result.Rows = append(result.Rows, row)
	}
	return rows.Err()
}

func main() {
	ctx := context.Background()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	exitOnError(err)
	directory, err := callkernel.NewDirectory(callkernel.Instance{Name: "shop-1", Service: "shop", Address: listener.Addr().String()})
	exitOnError(err)
	exitOnError(listener.Close())
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "shop-1", Path: os.Args[1], Directory: directory, Insecure: true, Development: true})
	exitOnError(err)
	exitOnError(k.Start(ctx))
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var received request
		var result response
		exitOnError(decoder.Decode(&received))
		for index, argument := range received.Arguments {
			received.Arguments[index] = convertArgument(argument)
		}
		if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return queryRows(ctx, tx, received, &result) }); err != nil {
			result.Error = err.Error()
		}
		exitOnError(json.NewEncoder(os.Stdout).Encode(result))
	}
	exitOnError(k.Shutdown(ctx))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
