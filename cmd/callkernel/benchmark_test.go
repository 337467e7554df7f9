package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// benchmarkCommand times complete runs of a command, with new connections in each, and checks each output.
func (d *deployment) benchmarkCommand(b *testing.B, name, expected string, args ...string) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			output := captureCommand(b, append(args, d.flags...)...)
			require.Contains(b, output.stdout, expected, output.stderr)
		}
	})
}

// BenchmarkFleetOf300 holds both ends of each connection in one process, which takes about 15,000 file descriptors.
func BenchmarkFleetOf300(b *testing.B) {
	names := []string{"web-1", "booking-1", "payments-1"}
	for len(names) < 300 {
		names = append(names, fmt.Sprintf("service%d-%d", len(names)%37, len(names)))
	}
	d := newDeployment(b, names...)
	for _, node := range d.Nodes {
		node.Config.Logger = slog.New(slog.DiscardHandler)
	}
	d.Context, d.web = b.Context(), d.Nodes[0]
	d.Start()
	id := d.startBlockedCharge("block").String()
	d.benchmarkCommand(b, "status", "300 healthy", "status")
	d.benchmarkCommand(b, "show", "Callee payments-1", "calls", "show", id)
	d.benchmarkCommand(b, "list", id, "calls", "list")
	b.Run("page-refresh", func(b *testing.B) {
		location, token, _ := strings.Cut(startUI(b, append(slices.Clone(d.flags), "ui")...), "#token=")
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, location+"api/v1/fleet", nil)
		require.NoError(b, err)
		request.Header.Set("Authorization", "Bearer "+token)
		isComplete := func() bool {
			response, err := http.DefaultClient.Do(request)
			require.NoError(b, err)
			defer response.Body.Close()
			var status adminapi.Status
			require.NoError(b, json.NewDecoder(response.Body).Decode(&status))
			return len(status.Instances) == len(names) && len(status.ListFailures()) == 0
		}
		kerneltest.WaitUntil(b, "every connection is open", isComplete)
		for b.Loop() {
			require.True(b, isComplete())
		}
	})
}

func BenchmarkFiveMillionRecords(b *testing.B) {
	const transactionCount, callsPerTransaction = 1000, 5000
	d := startDeployment(b)
	d.stopNode(d.web)
	d.Context, d.web.Config.RetentionBytes = b.Context(), 1<<40
	d.web.Start()
	var finished, open callkernel.CallID
	for index := range transactionCount {
		if id := d.addCancelledCalls(callsPerTransaction); index == transactionCount/2 {
			finished, open = id, d.startBlockedCharge("block")
		}
	}
	d.benchmarkCommand(b, "show-finished", "is cancelled", "calls", "show", finished.String())
	d.benchmarkCommand(b, "show-open", "Callee payments-1", "calls", "show", open.String())
	d.benchmarkCommand(b, "list-open", open.String(), "calls", "list")
	d.benchmarkCommand(b, "list-full-scan", open.String(), "calls", "list", "--state=running,failed")
	d.stopNode(d.web)
	d.benchmarkCommand(b, "show-stopped", "is cancelled", "calls", "show", finished.String(), "--database", d.web.Config.Path)
}

// addCancelledCalls commits callCount finished calls with 256-byte requests, and returns the last.
func (d *deployment) addCancelledCalls(callCount int) (id callkernel.CallID) {
	request := strings.Repeat("x", 254)
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for count := 0; count < callCount && err == nil; count++ {
			if id, err = bookMethod.Call(ctx, tx, request); err == nil {
				_, err = tx.Cancel(ctx, id)
			}
		}
		return err
	})
	return id
}
