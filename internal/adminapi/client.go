package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxResponseBytes exceeds a full page of records whose texts all have the maximum size.
const maxResponseBytes = 128 << 20

// ClientOptions configures a Client.
type ClientOptions struct {
	// Instance, if not empty, makes any other instance at Address refuse the requests.
	Instance string
	Address  string
	// TLS is nil for plain HTTP.
	TLS   *tls.Config
	Token string
	// Timeout bounds each request.
	Timeout time.Duration
}

// Client is the Inspector and Controller of a remote instance.
type Client struct {
	options ClientOptions
	// transport uses no proxy and follows no redirect, so credentials go to Address only.
	transport *http.Transport
}

// NewClient returns a client that connects on demand.
func NewClient(options ClientOptions) *Client {
	return &Client{options, &http.Transport{TLSClientConfig: options.TLS, TLSHandshakeTimeout: options.Timeout, IdleConnTimeout: idleTimeout / 2}}
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// GetSummary implements Inspector.
func (c *Client) GetSummary(ctx context.Context) (Summary, error) {
	return sendRequest[Summary](ctx, c, summaryRoute, nil)
}

// GetStats implements Inspector.
func (c *Client) GetStats(ctx context.Context) (base.Stats, error) {
	return sendRequest[base.Stats](ctx, c, statsRoute, nil)
}

// ListRecords implements Inspector.
func (c *Client) ListRecords(ctx context.Context, filter Filter) (Page, error) {
	return sendRequest[Page](ctx, c, listRoute, filter)
}

// FindRecord implements Inspector.
func (c *Client) FindRecord(ctx context.Context, lookup Lookup) (Record, error) {
	return sendRequest[Record](ctx, c, findRoute, lookup)
}

// CancelCalls implements Controller.
func (c *Client) CancelCalls(ctx context.Context, request CancelRequest) ([]CancelResult, error) {
	return sendRequest[[]CancelResult](ctx, c, cancelRoute, request)
}

// Drain implements Controller.
func (c *Client) Drain(ctx context.Context, request DrainRequest) (DrainResult, error) {
	return sendRequest[DrainResult](ctx, c, drainRoute, request)
}

// RetryHooks implements Controller.
func (c *Client) RetryHooks(ctx context.Context, request struct{}) (RetryResult, error) {
	return sendRequest[RetryResult](ctx, c, retryRoute, request)
}

// RetirePeer implements Controller.
func (c *Client) RetirePeer(ctx context.Context, request RetireRequest) (RetireResult, error) {
	return sendRequest[RetireResult](ctx, c, retireRoute, request)
}

// ResolveCall implements Controller.
func (c *Client) ResolveCall(ctx context.Context, request ResolveRequest) (Record, error) {
	return sendRequest[Record](ctx, c, resolveRoute, request)
}

func sendRequest[Result any](ctx context.Context, c *Client, route string, body any) (result Result, err error) {
	if c.options.Address == "" {
		return result, base.Errorf(CodeUnreachable, "the directory has no admin_address for the instance")
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.options.Timeout, errors.New("no response within "+c.options.Timeout.String()))
	defer cancel()
	request, err := c.buildRequest(ctx, route, body)
	if err != nil {
		return result, base.Errorf(base.CodeInvalidArgument, "admin address %q: %w", c.options.Address, err)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return result, base.Errorf(CodeUnreachable, "%w", err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	var failure errorResponse
	switch {
	case err != nil:
		return result, base.Errorf(CodeUnreachable, "read the response: %w", err)
	case response.StatusCode == http.StatusOK && json.Unmarshal(content, &result) == nil:
		return result, nil
	case json.Unmarshal(content, &failure) == nil && failure.Error != nil:
		return result, failure.Error
	default:
		return result, base.Errorf(CodeUnreachable, "%s sent an unexpected response: %s: %.100q", c.options.Address, response.Status, content)
	}
}

func (c *Client) buildRequest(ctx context.Context, route string, body any) (request *http.Request, err error) {
	var content []byte
	if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	method, path, _ := strings.Cut(route, " ")
	location := url.URL{Scheme: "https", Host: c.options.Address, Path: path, RawQuery: url.Values{"instance": {c.options.Instance}}.Encode()}
	if c.options.TLS == nil {
		location.Scheme = "http"
	}
	if request, err = http.NewRequestWithContext(ctx, method, location.String(), bytes.NewReader(content)); err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", jsonMediaType)
	if c.options.Token != "" {
		request.Header.Set("Authorization", bearerPrefix+c.options.Token)
	}
	return request, nil
}
