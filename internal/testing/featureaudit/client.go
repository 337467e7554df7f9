package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// requestTimeout exceeds the wait of a request, so that only a frozen node reaches it.
const (
	requestTimeout = 2 * time.Second
	waitParameter  = "wait=1s"
)

// callResponse is a call as callkernelhttp returns it.
type callResponse struct {
	ID            string          `json:"id"`
	Instance      string          `json:"instance,omitempty"`
	State         string          `json:"state,omitempty"`
	Response      receipt         `json:"response,omitzero"`
	ResponseError json.RawMessage `json:"response_error,omitempty"`
	RedrivenAs    string          `json:"redriven_as,omitempty"`
	Error         struct {
		Code string `json:"code"`
	} `json:"error,omitzero"`
}

const (
	stateDone      = "done"
	stateFailed    = "failed"
	stateCancelled = "cancelled"
	stateInDoubt   = "in_doubt"
)

// sendOnce sends a request to a random node of service. Its status is 0 if that does not answer.
func (d *driver) sendOnce(service, httpMethod, path, key string, body any) (status int, content []byte) {
	encoded, err := json.Marshal(body)
	requireNoError(err)
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	url := "http://" + net.JoinHostPort(drawItem(d, d.listNodes(service)...).ip, clientPort) + path
	r, err := http.NewRequestWithContext(ctx, httpMethod, url, bytes.NewReader(encoded))
	requireNoError(err)
	r.Header.Set("Idempotency-Key", key)
	response, err := httpClient.Do(r)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

// sendRequest repeats a request as long as the manual asks for that, and decodes the answer into response.
func (d *driver) sendRequest(service, httpMethod, path, key string, body, response any) int {
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(10 * time.Millisecond) {
		status, content := d.sendOnce(service, httpMethod, path, key, body)
		if status != 0 && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
			if err := json.Unmarshal(content, response); err != nil {
				panic(fmt.Errorf("%s %s: %w: %s", httpMethod, path, err, content))
			}
			return status
		}
		if time.Now().After(deadline) {
			panic(fmt.Errorf("timeout of %v for %s %s: %s", progressTimeout, httpMethod, path, content))
		}
	}
}

// submitCall submits r at path, and returns once a node has accepted it.
func (d *driver) submitCall(m *method, r request, path string) *call {
	c := &call{Method: m.String(), Request: r, SentAt: time.Now()}
	var response callResponse
	if status := d.sendRequest(callerService, http.MethodPost, path, r.Key, r, &response); response.ID == "" {
		panic(fmt.Errorf("POST %s: status %d, error %s", path, status, response.Error.Code))
	}
	c.ID, c.AcceptedAt = response.ID, time.Now()
	appendRecord(d, &d.record.Calls, c)
	return c
}

// startCall submits r through callkernelhttp, with the query parameters.
func (d *driver) startCall(m *method, r request, parameters string) *call {
	return d.submitCall(m, r, "/calls/"+m.String()+"?"+parameters)
}

func (d *driver) startLabelledCall(m *method, r request) *call {
	return d.submitCall(m, r, "/labelled/"+m.String())
}

func (d *driver) getCall(id string) (response callResponse) {
	d.sendRequest(callerService, http.MethodGet, "/calls/"+id+"?"+waitParameter, "", nil, &response)
	return response
}

// waitForOutcome returns a call once it is final.
func (d *driver) waitForOutcome(id string) (result outcome) {
	d.waitUntil("the call "+id+" ends", func() bool {
		response := d.getCall(id)
		result = outcome{
			ID: id, State: response.State, ErrorCode: response.Error.Code, Receipt: response.Response, SeenAt: time.Now(),
			WasInDoubt: result.WasInDoubt || response.State == stateInDoubt,
		}
		return result.isFinal()
	})
	return result
}

func (d *driver) finishCall(c *call) *call {
	c.Outcome = d.waitForOutcome(c.ID)
	return c
}

func (d *driver) cancelCall(c *call) {
	c.IsCancelRequested = true
	d.sendRequest(callerService, http.MethodPost, "/calls/"+c.ID+"/cancel", "", nil, new(callResponse))
}

// newDepositLoop returns the basic load.
func (d *driver) newDepositLoop(callsPerSecond time.Duration) func(context.Context) {
	return newOpenLoop(time.Second/callsPerSecond, func() {
		r := d.newRequest()
		r.PaddingBytes, r.Count = drawItem(d, 10, 10, 100, 10_000), d.drawIndex(2)
		d.finishCall(d.startLabelledCall(depositMethod, r))
	})
}
