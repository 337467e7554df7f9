package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"time"
)

// providerRequest is a request of a handler to the mock of an outside system, which runs in the driver.
type providerRequest struct {
	Method, Key, Node, Instance, Token string
	SentAt, ReceivedAt                 time.Time
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func postProviderRequest(ctx context.Context, r providerRequest) error {
	r.SentAt = time.Now()
	body, err := json.Marshal(r)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+net.JoinHostPort(driverIP, providerPort), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(post)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// startProvider records each request, and passes it to d.onProviderRequest.
func (d *driver) startProvider() {
	serveHTTP(providerPort, http.HandlerFunc(func(_ http.ResponseWriter, post *http.Request) {
		var r providerRequest
		if json.NewDecoder(post.Body).Decode(&r) != nil {
			return // The sender was killed.
		}
		r.ReceivedAt = time.Now()
		appendRecord(d, &d.record.ProviderRequests, r)
		if observe := d.onProviderRequest.Load(); observe != nil {
			(*observe)(r)
		}
	}))
}

// serveHTTP serves handler until the scenario's process exits.
func serveHTTP(port string, handler http.Handler) {
	listener, err := net.Listen("tcp", net.JoinHostPort(driverIP, port))
	requireNoError(err)
	go func() { requireNoError(http.Serve(listener, handler)) }()
}
