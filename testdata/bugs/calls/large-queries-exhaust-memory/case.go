package main

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// readDuration stands for the time that the handler spends in SQL.
const readDuration = 2 * time.Second

var getReport = callkernel.NewQuery[int, string]("booking", "get_report")

// runQuery returns the length of the response.
func runQuery(ctx context.Context, parameters url.Values) (any, error) {
	byteCount, _ := strconv.Atoi(parameters.Get("byte_count"))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 55*time.Second) // Replaces the timeout of the harness.
	defer cancel()
	report, err := getReport.RunAt(ctx, node, "key", byteCount)
	return len(report), err
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			getReport.Handle(k, func(_ context.Context, _ *callkernel.Tx, byteCount int) (string, error) {
				report := strings.Repeat("a", byteCount)
				time.Sleep(readDuration)
				return report, nil
			})
		},
		operations: map[string]operation{"run_query": runQuery},
	}
}
