package freight

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/examples/freight/audit"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	bookingsPerSecond = 525
	cancelRate        = 0.25
	// resubmissionRate is the share of orders that are sent to two nodes at once.
	resubmissionRate = 0.1
	// Every customsPeriod-th order needs customs, and every refusalPeriod-th is refused there.
	customsPeriod, refusalPeriod = 7, 35
	declineRate                  = 0.03
	meanApproval                 = 200 * time.Millisecond
	maxCancelJitter              = 3 * time.Millisecond
	decisionSuffix               = "/decision"
	retryDelay                   = 200 * time.Millisecond
	// maxActiveCustomers bounds the connections.
	maxActiveCustomers = 4000
)

const (
	stageCreated   = "created"
	stageFinishing = "finishing"
	stageFinished  = "finished"
)

// cancelStages lists, in order, the stages that a customer can wait for before a cancel.
var cancelStages = []string{stageCreated, booking.StageTruck, booking.StageDeposit, booking.StageDock, stageFinishing, stageFinished}

// customer places one order through the HTTP API, and repeats each request until it succeeds. It sends each
// request to the next node, as a load balancer does.
type customer struct {
	audit.Order
	apiAddresses []string
	// requestCount selects the next of apiAddresses.
	requestCount  int
	isResubmitted bool
	usesShell     bool
	startOffset   time.Duration
	cancelStage   string
	cancelJitter  time.Duration

	// status is the latest that the customer has received.
	status booking.Status
	// cancelledAt is the stage or state that the customer saw before the cancel.
	cancelledAt string
	// duration runs from the scheduled start to the last response.
	duration time.Duration
}

// planCustomers draws an open-loop load in which a few trucks and docks are far busier than the rest.
func planCustomers(seed uint64, duration time.Duration, apiAddresses []string) (customers []*customer) {
	random := rand.New(rand.NewPCG(seed, 1))
	trucks, docks := rand.NewZipf(random, 1.01, 30, 1<<20), rand.NewZipf(random, 1.2, 1, 200)
	for offset := range (workload.Schedule{{Duration: duration, Rate: bookingsPerSecond}}).Arrivals(seed, 1) {
		request := booking.Request{
			ID:              fmt.Sprint("b", len(customers)),
			Truck:           fmt.Sprint("truck-", trucks.Uint64()),
			Pallets:         1 + random.Int64N(4),
			Card:            "visa",
			Dock:            fmt.Sprint("dock-", docks.Uint64()),
			ApprovalSeconds: random.ExpFloat64() * meanApproval.Seconds(),
		}
		if random.Float64() < declineRate {
			request.Card = provider.DeclinedCard
		}
		var decision booking.Decision
		if request.NeedsCustoms = len(customers)%customsPeriod == 0; request.NeedsCustoms {
			decision = booking.Decision{Booking: request.ID, Officer: "officer-" + request.ID, IsApproved: len(customers)%refusalPeriod != 0}
		}
		customers = append(customers, &customer{
			Order:         audit.Order{Request: request, IsCancelled: random.Float64() < cancelRate, Decision: decision},
			apiAddresses:  apiAddresses,
			requestCount:  random.IntN(len(apiAddresses)),
			isResubmitted: len(customers)%int(1/resubmissionRate) == 0,
			usesShell:     len(customers)%shellPeriod == 0,
			startOffset:   offset,
			cancelStage:   cancelStages[random.IntN(len(cancelStages))],
			cancelJitter:  time.Duration(random.Int64N(int64(maxCancelJitter))),
		})
	}
	return customers
}

func (c *customer) placeOrder(ctx context.Context, client *http.Client) {
	var submissions sync.WaitGroup
	defer submissions.Wait()
	if c.isResubmitted {
		duplicate := *c
		c.requestCount++
		submissions.Go(func() { duplicate.sendUntil(ctx, client, http.MethodPut, "", func() bool { return true }) })
	}
	c.sendUntil(ctx, client, http.MethodPut, "", func() bool { return true })
	if c.Request.NeedsCustoms {
		officer := *c
		submissions.Go(func() { officer.decideOrder(ctx, client) })
	}
	if c.IsCancelled {
		c.watchUntil(ctx, client, c.hasReachedCancelStage)
		c.cancelledAt = cmp.Or(c.status.Stage, string(c.status.State))
		if c.cancelStage == stageFinishing && !c.isFinished() {
			c.cancelledAt = stageFinishing
			process.Sleep(ctx, c.Request.GetApprovalDelay())
		}
		process.Sleep(ctx, c.cancelJitter)
		c.sendUntil(ctx, client, http.MethodDelete, "", func() bool { return true })
	}
	c.watchUntil(ctx, client, c.isFinished)
}

// decideOrder sends the decision twice. In every second order it first lets the booking reach its wait.
func (c *customer) decideOrder(ctx context.Context, client *http.Client) {
	if c.requestCount%2 == 0 {
		c.watchUntil(ctx, client, func() bool { return c.isFinished() || c.status.Stage == booking.StageCustoms })
	}
	for range 2 {
		c.sendUntil(ctx, client, http.MethodPut, decisionSuffix, func() bool { return true })
	}
}

func (c *customer) isFinished() bool { return c.status.State.IsFinished() }

func (c *customer) hasReachedCancelStage() bool {
	expected := c.cancelStage
	if expected == stageFinishing {
		expected = booking.StageDock
	}
	return c.isFinished() || slices.Index(cancelStages, cmp.Or(c.status.Stage, stageCreated)) >= slices.Index(cancelStages, expected)
}

func (c *customer) watchUntil(ctx context.Context, client *http.Client, condition func() bool) {
	if !condition() {
		c.sendUntil(ctx, client, http.MethodGet, "/watch", condition)
	}
}

// sendUntil repeats a request for the booking's URL plus suffix, until ctx ends or a status in its response meets condition.
func (c *customer) sendUntil(ctx context.Context, client *http.Client, method, suffix string, condition func() bool) {
	for c.sendRequest(ctx, client, method, suffix, condition) != nil && ctx.Err() == nil {
		process.Sleep(ctx, rand.N(2*retryDelay))
	}
}

func (c *customer) sendRequest(ctx context.Context, client *http.Client, method, suffix string, condition func() bool) error {
	if c.requestCount++; c.usesShell {
		return c.runShellClient(ctx, method, suffix, condition)
	}
	url := "http://" + c.apiAddresses[c.requestCount%len(c.apiAddresses)] + "/bookings/" + c.Request.ID + suffix
	var body bytes.Buffer
	if method == http.MethodPut {
		var content any = c.Request
		if suffix == decisionSuffix {
			content = c.Decision
		}
		if err := json.NewEncoder(&body).Encode(content); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The body of an error response is not JSON.
	for decoder := json.NewDecoder(response.Body); ; {
		var status booking.Status
		if err := decoder.Decode(&status); err != nil {
			return err
		}
		c.status = status
		if method != http.MethodGet || c.isFinished() {
			_, _ = io.Copy(io.Discard, response.Body) // This keeps the connection reusable.
		}
		if condition() {
			return nil
		}
	}
}
