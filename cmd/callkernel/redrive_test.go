package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// settleMethod pays a deposit and a balance. The latter fails during an outage.
	settleMethod = callkernel.NewMethod[string, string]("booking", "settle")
	payMethod    = callkernel.NewMethod[string, string]("payments", "pay")
)

// outage is a deployment whose payments service has a failing dependency.
type outage struct {
	*deployment
	isOver atomic.Bool
}

func startOutage(tb testing.TB) *outage {
	o := &outage{deployment: newDeployment(tb, "web-1", "web-2", "booking-1", "payments-1")}
	o.Context, o.payments = tb.Context(), o.Nodes[3]
	for _, node := range o.Nodes {
		node.Register = func(k *callkernel.Kernel) {
			o.registerHandlers(k)
			switch k.Instance().Service {
			case "booking":
				settleMethod.Handle(k, handleSettle)
			case "payments":
				payMethod.HandleTx(k, o.handlePay)
			}
		}
	}
	o.Start()
	o.payments.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE payments (name TEXT)`)
		return err
	})
	return o
}

func handleSettle(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	_, err := payMethod.RunChild(ctx, run, "deposit", "deposit "+request)
	if err == nil {
		_, err = payMethod.RunChild(ctx, run, "balance", "balance "+request)
	}
	return nil, err
}

func (o *outage) handlePay(ctx context.Context, tx *callkernel.Tx, request string) (string, error) {
	if strings.HasPrefix(request, "balance") && !o.isOver.Load() {
		return "", callkernel.Permanent(errors.New("the bank is down"))
	}
	_, err := tx.ExecContext(ctx, `INSERT INTO payments VALUES (?)`, request)
	return "", err
}

// failShipments returns once node has made callCount calls for customer, and they have failed.
func (o *outage) failShipments(node *kerneltest.Node, customer string, callCount int) (ids []callkernel.CallID) {
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		ids = make([]callkernel.CallID, callCount)
		for index := 0; index < callCount && err == nil; index++ {
			shipment := fmt.Sprint(node.Config.Instance, "/", customer, "/", index)
			ids[index], err = settleMethod.Call(ctx, tx, shipment,
				callkernel.WithLabel("customer", customer), callkernel.WithLabel("shipment", shipment), callkernel.WithIdempotencyKey("key "+shipment))
		}
		return err
	})
	for _, id := range ids {
		node.WaitForState(id, callkernel.StateFailed)
	}
	return ids
}

// waitForRedrives returns the number of payments, and of distinct ones, once the new calls of results are done.
func (o *outage) waitForRedrives(results []adminapi.RedriveResult) (counts [2]int) {
	for _, result := range results {
		index := slices.IndexFunc(o.Nodes, func(node *kerneltest.Node) bool { return node.Config.Instance == result.Instance })
		o.Nodes[index].WaitForState(result.NewCallID, callkernel.StateDone)
	}
	o.payments.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, `SELECT count(*), count(DISTINCT name) FROM payments`).Scan(&counts[0], &counts[1])
	})
	return counts
}

func TestRacingCommandsRedriveEachCallOfAnOutageOnce(t *testing.T) {
	t.Parallel()
	const callCount = adminapi.MaxPageSize + 20 + 30
	o := startOutage(t)
	first := o.failShipments(o.Nodes[0], "acme", callCount-30)[0]
	o.failShipments(o.Nodes[1], "acme", 30)
	other := o.failShipments(o.Nodes[1], markupText, 1)
	o.isOver.Store(true)
	command := []string{"redrive", "--service=web", "--label=customer=acme"}
	assert.Contains(t, o.runCLI(0, append(command, "--dry-run")...).stdout, "dry_run: "+strconv.Itoa(callCount))

	var outputs [2]commandOutput
	var commands sync.WaitGroup
	for index := range outputs {
		commands.Go(func() {
			outputs[index] = captureCommand(t, slices.Concat(o.flags, command, []string{"--yes", "--json"})...)
		})
	}
	commands.Wait()
	var results []adminapi.RedriveResult
	for _, output := range outputs {
		require.Zero(t, output.exitCode, output.stderr)
		results = append(results, decodeJSON[[]adminapi.RedriveResult](t, output.stdout)...)
	}
	results = slices.DeleteFunc(results, func(result adminapi.RedriveResult) bool { return result.Outcome == adminapi.AlreadyRedriven })
	require.Len(t, results, callCount)
	assert.Equal(t, [2]int{2*callCount + 1, 2*callCount + 1}, o.waitForRedrives(results))
	assert.Empty(t, decodeOutput[[]adminapi.RedriveResult](o.deployment, 0, append(command, "--yes")...))

	status := o.Nodes[0].GetStatus(first)
	assert.Equal(t, callkernel.StateFailed, status.State)
	assert.Regexp(t, `already_redriven +`+status.RedrivenAs.String(), o.runCLI(0, "redrive", first.String()).stdout)
	assert.Contains(t, o.runCLI(exitFailure, "redrive", status.RedrivenAs.String()).stderr, "it is done")
	assert.Regexp(t, `(?s)re-driven as +`+status.RedrivenAs.String()+`.*label +customer=acme`, o.runCLI(0, "calls", "show", first.String()).stdout)
	for _, flag := range []string{"--label=shipment=web-1/acme/0", "--idempotency-key=key web-1/acme/0", "--search=web-1/acme/0"} {
		assert.Equal(t, []callkernel.CallID{status.RedrivenAs, first}, o.listCallIDs(flag), flag)
	}
	assert.Equal(t, other, o.listCallIDs("--label=customer="+markupText))
	assert.Empty(t, o.listCallIDs("--label=shipment=acme"))
	assert.Len(t, o.listCallIDs("--label=customer=acme", "--limit=5000"), 2*callCount)
}

func TestRedriveUsageErrors(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1")
	for args, expected := range map[string]string{
		"redrive":                               "either call ids or a filter",
		"redrive --label=a=b":                   "--dry-run",
		"redrive --yes --label=booking":         "NAME=VALUE",
		"redrive --yes --label=booking=":        "needs 1 to",
		"redrive --yes --label=a=b --label=a=c": "NAME=VALUE",
		"redrive --yes --routing-key=":          "--routing-key is empty",
	} {
		assert.Contains(t, d.runCLI(exitUsage, strings.Fields(args)...).stderr, expected, args)
	}
}

func BenchmarkRedrive(b *testing.B) {
	for _, callCount := range []int{1, 10_000} {
		b.Run(strconv.Itoa(callCount), func(b *testing.B) {
			o := startOutage(b)
			for round := 0; b.Loop(); round++ {
				b.StopTimer()
				o.isOver.Store(false)
				o.failShipments(o.Nodes[0], strconv.Itoa(round), callCount)
				o.isOver.Store(true)
				b.StartTimer()
				counts := o.waitForRedrives(decodeOutput[[]adminapi.RedriveResult](o.deployment, 0, "redrive", "--yes", "--label=customer="+strconv.Itoa(round)))
				require.Equal(b, [2]int{2 * callCount * (round + 1), 2 * callCount * (round + 1)}, counts)
			}
		})
	}
}

// BenchmarkSearch uses cancelled calls that have a routing key, a label of their own and one that all share.
func BenchmarkSearch(b *testing.B) {
	for _, callCount := range []int{1000, 5_000_000} {
		b.Run(strconv.Itoa(callCount), func(b *testing.B) {
			d := newDeployment(b, "web-1", "booking-1", "payments-1")
			d.Context, d.web = b.Context(), d.Nodes[0]
			require.NoError(b, d.Directory.Replace(callkernel.AssignShards(d.Directory.ListInstances()...)...))
			d.web.Config.RetentionBytes = 1 << 40
			d.Start()
			var id callkernel.CallID
			for first := 0; first < callCount; first += 1000 {
				if last := d.addLabelledCalls(first, 1000); first <= callCount/2 {
					id = last
				}
			}
			key := strconv.Itoa(callCount/2/1000*1000 + 999)
			d.benchmarkCommand(b, "cli-label", id.String(), "calls", "list", "--label=booking="+key)
			d.benchmarkCommand(b, "cli-routing-key", id.String(), "calls", "list", "--routing-key=truck-"+key)
			d.benchmarkCommand(b, "cli-common-label", "cancelled", "calls", "list", "--label=region=eu")
			d.benchmarkCommand(b, "cli-both-labels", id.String(), "calls", "list", "--label=region=eu", "--label=booking="+key)
			d.benchmarkCommand(b, "cli-no-index", "CALL", "calls", "list", "--state=failed")
			b.Run("go-label", func(b *testing.B) {
				for b.Loop() {
					var found []callkernel.CallID
					for status, err := range d.web.Kernel.FindCalls(b.Context(), callkernel.CallFilter{Labels: map[string]string{"booking": key}}) {
						require.NoError(b, err)
						found = append(found, status.CallID)
					}
					require.Equal(b, []callkernel.CallID{id}, found)
				}
			})
		})
	}
}

func (d *deployment) addLabelledCalls(first, callCount int) (id callkernel.CallID) {
	request := strings.Repeat("x", 254)
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for number := first; number < first+callCount && err == nil; number++ {
			key := strconv.Itoa(number)
			id, err = bookMethod.Call(ctx, tx, request,
				callkernel.WithRoutingKey("truck-"+key), callkernel.WithLabel("booking", key), callkernel.WithLabel("region", "eu"))
			if err == nil {
				_, err = tx.Cancel(ctx, id)
			}
		}
		return err
	})
	return id
}
