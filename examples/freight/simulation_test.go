package main

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/examples/freight/audit"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/platform"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
)

var seedCount = flag.Int("seeds", 100, "number of simulations in TestBookingsSurviveFaults")

// simulatedProvider adds the latency of request and response, during which a process can crash.
type simulatedProvider struct {
	sim    *callkerneltest.Simulation
	ledger provider.Ledger
}

func (p simulatedProvider) Charge(ctx context.Context, key string, payment provider.Payment) error {
	return p.sendRequest(ctx, func() error { return p.ledger.Charge(ctx, key, payment) })
}

func (p simulatedProvider) Refund(ctx context.Context, key string) error {
	return p.sendRequest(ctx, func() error { return p.ledger.Refund(ctx, key) })
}

// sendRequest applies a request even if its sender has crashed or given up meanwhile.
func (p simulatedProvider) sendRequest(ctx context.Context, apply func() error) (responseErr error) {
	latency := drawDuration(p.sim.Random(), time.Second)
	isApplied := false
	p.sim.Go(func() {
		p.sim.Sleep(latency)
		responseErr, isApplied = apply(), true
	})
	for !isApplied {
		if err := p.sim.SleepContext(ctx, 2*latency); err != nil {
			return err
		}
	}
	return responseErr
}

// drawDuration returns a log-uniform duration from a millisecond to limit.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(math.Pow(float64(limit.Milliseconds()), random.Float64()) * float64(time.Millisecond))
}

// callOwner returns a client that calls the instance which has the booking id, and waits for it.
func callOwner[Req any](method *callkernel.Method[Req, booking.Booking], id string, request Req) callkerneltest.KernelFunc {
	return func(ctx context.Context, k *callkernel.Kernel) error {
		var callID callkernel.CallID
		err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			callID, err = method.Call(ctx, tx, request, callkernel.WithRoutingKey(id))
			return err
		})
		if err == nil {
			_, err = method.Wait(ctx, k, callID)
		}
		return err
	}
}

// startCustomer places a random order that can take 30 minutes, and may cancel it at any stage.
func startCustomer(t testing.TB, sim *callkerneltest.Simulation, instance *callkerneltest.Instance, id string, cancelRate float64) audit.Order {
	random := sim.Random()
	order := audit.Order{IsCancelled: random.Float64() < cancelRate, Request: booking.Request{
		ID:              id,
		Truck:           fmt.Sprint("truck-", random.IntN(4)),
		Pallets:         1 + random.Int64N(20),
		Card:            []string{"visa", "visa", "visa", "visa", provider.DeclinedCard}[random.IntN(5)],
		Dock:            "north",
		ApprovalSeconds: []float64{0, 1, 1800}[random.IntN(3)],
		NeedsCustoms:    random.IntN(3) == 0,
	}}
	if order.Request.NeedsCustoms {
		order.Decision = booking.Decision{Booking: id, Officer: "officer-" + id, IsApproved: random.Float64() >= cancelRate/2}
	}
	sim.Go(func() {
		sim.Sleep(drawDuration(random, time.Minute))
		require.NoError(t, instance.RunClient(callOwner(booking.Create, id, order.Request)))
		if order.Request.NeedsCustoms {
			sim.Go(func() {
				sim.Sleep(drawDuration(random, 10*time.Minute))
				require.NoError(t, instance.RunClient(callOwner(booking.Decide, id, order.Decision)))
			})
		}
		if order.IsCancelled {
			sim.Sleep(drawDuration(random, time.Hour) - time.Millisecond)
			require.NoError(t, instance.RunClient(callOwner(booking.Cancel, id, id)))
		}
	})
	return order
}

// simulateBookings runs the platform's handlers for eight customers, and audits the databases.
func simulateBookings(t testing.TB, sim *callkerneltest.Simulation, cancelRate float64, wrapProvider func(provider.API) provider.API) {
	ledger, err := provider.OpenLedger(":memory:")
	require.NoError(t, err)
	defer ledger.Close()
	api := wrapProvider(simulatedProvider{sim, ledger})
	var instances []*callkerneltest.Instance
	for _, name := range []string{"booking-1", "booking-2", "trucks-1", "trucks-2", "payments-1", "docks-1"} {
		service, _, _ := strings.Cut(name, "-")
		instances = append(instances, sim.AddInstance(name, service, func(ctx context.Context, k *callkernel.Kernel) error {
			return platform.SetUpService(ctx, k, api, "*/5 * * * *")
		}))
	}
	sim.Start()
	start := sim.Now()
	var orders []audit.Order
	for index := range 8 {
		orders = append(orders, startCustomer(t, sim, instances[index%2], fmt.Sprint("b", index), cancelRate))
	}
	sim.WaitUntilIdle()

	snapshot := audit.NewSnapshot()
	require.NoError(t, snapshot.ReadDatabase(t.Context(), "provider", ledger))
	for _, instance := range instances {
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				return snapshot.ReadDatabase(ctx, k.Instance().Service, tx)
			})
		}))
	}
	require.Empty(t, snapshot.ListViolations(orders))
	require.Empty(t, snapshot.ListClosingViolations(5*time.Minute, start.Add(time.Minute), sim.Now().Add(-time.Minute)))
}

func TestBookingsSurviveFaults(t *testing.T) {
	options := callkerneltest.Options{Seeds: *seedCount, Parallel: true}
	if testing.Short() {
		options.Seeds = 4
	}
	callkerneltest.Run(t, options, func(t testing.TB, sim *callkerneltest.Simulation) {
		simulateBookings(t, sim, 0.5, func(api provider.API) provider.API { return api })
	})
}

func TestBookingsWaitWhileDockHandlerFails(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		ledger, err := provider.OpenLedger(":memory:")
		require.NoError(t, err)
		defer ledger.Close()
		instances := map[string]*callkerneltest.Instance{}
		for _, service := range []string{"booking", "trucks", "payments", "docks"} {
			instances[service] = sim.AddInstance(service+"-1", service, func(ctx context.Context, k *callkernel.Kernel) error {
				return platform.SetUpService(ctx, k, simulatedProvider{sim, ledger}, "*/5 * * * *")
			})
		}
		sim.Start()
		alterDocks := func(statement string) {
			require.NoError(t, instances["docks"].RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, statement)
					return err
				})
			}))
		}
		getMethodStats := func(service, method string) (found callkernel.MethodStats) {
			require.NoError(t, instances[service].RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				stats, err := k.GetStats(ctx)
				if index := slices.IndexFunc(stats.Methods, func(other callkernel.MethodStats) bool { return other.Method == method }); index >= 0 {
					found = stats.Methods[index]
				}
				return err
			}))
			return found
		}

		const bookingCount = 10
		alterDocks("ALTER TABLE slots RENAME TO broken_slots")
		for index := range bookingCount {
			request := booking.Request{ID: fmt.Sprint("b", index), Truck: "truck-1", Pallets: 1, Card: "visa", Dock: "north"}
			require.NoError(t, instances["booking"].RunClient(callOwner(booking.Create, request.ID, request)))
		}
		sim.Sleep(77 * time.Second)
		require.Positive(t, getMethodStats("docks", "docks.reserve").SuspendedRuns)
		sim.Sleep(30 * time.Minute)
		require.Equal(t, bookingCount, getMethodStats("docks", "docks.reserve").SuspendedRuns)

		alterDocks("ALTER TABLE broken_slots RENAME TO slots")
		sim.WaitUntilIdle()
		require.EqualValues(t, bookingCount, getMethodStats("booking", "booking.book").RunsFinished.Done)
		require.Zero(t, getMethodStats("payments", "payments.refund").RunsFinished)
	})
}

// keylessProvider makes the payments handler wrong: the provider sees each attempt as a new charge.
type keylessProvider struct {
	provider.API
	requestCount int
}

func (p *keylessProvider) Charge(ctx context.Context, _ string, payment provider.Payment) error {
	p.requestCount++
	return p.API.Charge(ctx, fmt.Sprint("request-", p.requestCount), payment)
}

func TestChargeWithoutIdempotencyKeyFailsSimulation(t *testing.T) {
	// Nothing is cancelled or refused, so only a repeated attempt can expose the missing key.
	scenario := func(t testing.TB, sim *callkerneltest.Simulation) {
		simulateBookings(t, sim, 0, func(api provider.API) provider.API { return &keylessProvider{API: api} })
	}
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 2, NoFaults: true}, scenario)
	seed, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{}, scenario)
	require.True(t, found)
	require.Regexp(t, `confirmed booking b\d has the amounts \[\d+( \d+)+\] at provider`, message)
	t.Logf("seed %d: %s", seed, message)
}
