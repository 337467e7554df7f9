package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const (
	requestTimeout = 3 * time.Second
	// responseGracePeriod outlasts every pause, so that a resumed leader answers the requests that have reached it meanwhile.
	responseGracePeriod = 15 * time.Second
)

func newSocketClient(path string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 256,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", path)
		},
	}}
}

// sendRequest sends request once, and records nothing.
func (h *host) sendRequest(ctx context.Context, request history.Request) history.Response {
	response, err := h.exchangeJSON(ctx, request)
	if err != nil {
		return history.Response{ErrorCode: history.NoResponse, ErrorText: err.Error()}
	}
	return response
}

func (h *host) exchangeJSON(ctx context.Context, request history.Request) (response history.Response, _ error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout+responseGracePeriod)
	defer cancel()
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node/", bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpResponse, err := h.client.Do(httpRequest)
	if err != nil {
		return response, err
	}
	defer httpResponse.Body.Close()
	return response, json.NewDecoder(httpResponse.Body).Decode(&response)
}

// client sends the requests of one order to the nodes of one service, and records them. Its methods are safe for concurrent use.
type client struct {
	load  *load
	hosts []*host
	order history.Order
	// instance makes the order's call. It is set before any request names that call.
	instance string
}

func (c *client) pickHost() *host { return c.hosts[rand.IntN(len(c.hosts))] }

// send sends request once.
func (c *client) send(ctx context.Context, h *host, request history.Request) history.Response {
	if request.Order.Token == "" {
		request.Order = c.order
	}
	request.Timeout, request.Instance = requestTimeout, c.instance
	operation := history.Operation{Node: h.Name, Service: h.Service, Request: request, Start: history.Now()}
	operation.Response = h.sendRequest(ctx, request)
	operation.End = history.Now()
	response := operation.Response
	if request.Kind == history.Call && response.ErrorCode == "" {
		c.instance = response.Instance
	}
	if response.ErrorCode != history.NotLocal || request.Kind == history.Call {
		h.recorder.update(func(record *history.Record) { record.Operations = append(record.Operations, operation) })
	}
	return response
}

// sendAnywhere tries the nodes in a random order, until one runs the instance of a local operation.
func (c *client) sendAnywhere(ctx context.Context, request history.Request) (response history.Response) {
	for _, index := range rand.Perm(len(c.hosts)) {
		if response = c.send(ctx, c.hosts[index], request); response.ErrorCode != history.NotLocal {
			break
		}
	}
	return response
}

// sendUntilAnswered repeats request, as one of kinds, until a node gives an answer that a repetition cannot change, or ctx ends.
func (c *client) sendUntilAnswered(ctx context.Context, request history.Request, kinds ...history.Kind) history.Response {
	finalCodes := []string{"", history.RolledBack, "expired", "unknown_call", "call_finished", "idempotency_conflict"}
	for backoff := 10 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		request.Kind = kinds[rand.IntN(len(kinds))]
		if response := c.sendAnywhere(ctx, request); slices.Contains(finalCodes, response.ErrorCode) || sleep(ctx, rand.N(backoff)) != nil {
			return response
		}
	}
}

var readKinds = []history.Kind{
	history.GetStatus, history.WatchStatus, history.LocalGetStatus, history.ViewStatus, history.ViewResult, history.UpdateStatus,
	history.FindCalls, history.SendSignal,
}

func pickReadKind() history.Kind { return readKinds[rand.IntN(len(readKinds))] }
