package restore

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	ordersPerSecond = 300
	// maxWaitingOrders bounds the connections while the ledger is lost. Further orders start late.
	maxWaitingOrders = 2000
	routingKeyPrefix = "order-"
	clientTimeout    = 5 * time.Second
	clientRetryDelay = 200 * time.Millisecond
)

func formatRoutingKey(number int64) string { return routingKeyPrefix + strconv.FormatInt(number, 10) }

// order is what the client of one call has seen. Its index is its number. The other fields are valid once isFinal is set.
type order struct {
	startOffset time.Duration
	isFinal     atomic.Bool
	callAnswer
	finishedAt time.Time
}

// callAnswer is a call in the JSON of callkernelhttp.
type callAnswer struct {
	ID       callkernel.CallID
	State    callkernel.State
	Response int64
}

// clients send the orders to the shop's nodes over HTTP.
type clients struct {
	orders       []*order
	apiAddresses []string
	httpClient   *http.Client
}

func newClients(seed uint64, duration time.Duration, shopNodes []*member) *clients {
	c := &clients{httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxWaitingOrders}, Timeout: clientTimeout}}
	for offset := range (workload.Schedule{{Duration: duration, Rate: ordersPerSecond}}).Arrivals(seed, 1) {
		c.orders = append(c.orders, &order{startOffset: offset})
	}
	for _, m := range shopNodes {
		c.apiAddresses = append(c.apiAddresses, m.APIAddress)
	}
	return c
}

// applyLoad returns once every order has a final state, or ctx has ended.
func (c *clients) applyLoad(ctx context.Context, startTime time.Time) error {
	var group errgroup.Group
	group.SetLimit(maxWaitingOrders)
	for number, placed := range c.orders {
		process.Sleep(ctx, placed.startOffset-time.Since(startTime))
		group.Go(func() error {
			err := c.submitUntilFinal(ctx, postEntry.String(), int64(number), &placed.callAnswer)
			placed.finishedAt = time.Now()
			placed.isFinal.Store(err == nil)
			return err
		})
	}
	return group.Wait()
}

// submitUntilFinal repeats a request at one node after another, until its answer is final. request is also its idempotency key.
func (c *clients) submitUntilFinal(ctx context.Context, path string, request int64, answer any) error {
	for attempt := int(request); ctx.Err() == nil; attempt++ {
		statusCode, err := c.submitOnce(ctx, c.apiAddresses[attempt%len(c.apiAddresses)], path, strconv.FormatInt(request, 10), answer)
		switch {
		case err == nil && statusCode == http.StatusOK:
			return nil
		case err == nil && statusCode != http.StatusAccepted && statusCode != http.StatusServiceUnavailable && statusCode != http.StatusTooManyRequests:
			return fmt.Errorf("request %d of %s got the status %d", request, path, statusCode)
		}
		process.Sleep(ctx, clientRetryDelay)
	}
	return ctx.Err()
}

func (c *clients) submitOnce(ctx context.Context, address, path, body string, answer any) (statusCode int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/calls/"+path+"?wait=3s", strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Idempotency-Key", body)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, json.NewDecoder(response.Body).Decode(answer)
}

// countFinalPrefix returns the lowest number of an order that is not final.
func (c *clients) countFinalPrefix() int64 {
	for number, placed := range c.orders {
		if !placed.isFinal.Load() {
			return int64(number)
		}
	}
	return int64(len(c.orders))
}
