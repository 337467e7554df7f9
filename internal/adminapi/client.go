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

// maxIdleConnections lets the concurrent requests to the instances of one node reuse their connections.
const maxIdleConnections = 64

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

// Client is the Inspector and Controller of a remote instance, and the NodeController of a remote node.
type Client struct {
	options ClientOptions
	// locate returns the client of the node to ask. reason says why that may not run the instance.
	locate func(context.Context) (node *Client, reason string, _ error)
	// checkNode, if set, can refuse a request before it is sent to the result of locate.
	checkNode func(ctx context.Context, node *Client) error

	// transport uses no proxy and follows no redirect, so credentials go to Address only.
	transport   *http.Transport
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewClient returns a client that connects on demand.
func NewClient(options ClientOptions) *Client {
	c := &Client{options: options, transport: &http.Transport{
		TLSClientConfig: options.TLS, TLSHandshakeTimeout: options.Timeout, IdleConnTimeout: idleTimeout / 2, MaxIdleConnsPerHost: maxIdleConnections,
	}}
	c.locate = func(context.Context) (*Client, string, error) { return c, "", nil }
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	return c
}

// Close ends the requests and closes the connections.
func (c *Client) Close() {
	c.endLifetime()
	c.transport.CloseIdleConnections()
}

// GetNodeStats implements NodeController.
func (c *Client) GetNodeStats(ctx context.Context) (base.NodeStats, error) {
	return sendRequest[base.NodeStats](ctx, c, nodeRoute, nil)
}

// ForceInstance implements NodeController.
func (c *Client) ForceInstance(ctx context.Context, request ForceRequest) (struct{}, error) {
	return sendRequest[struct{}](ctx, c.extendTimeout(base.ForceElectionWait), forceRoute, request)
}

// RecoverInstance implements NodeController. It has no timeout, since request.Timeout bounds each wait of the recovery.
func (c *Client) RecoverInstance(ctx context.Context, request RecoverRequest) (report base.RecoveryReport, _ error) {
	_, err := c.exchangeJSON(ctx, "", recoverRoute, request, &report)
	return report, err
}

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

// sendRequest tries a second node if the first has answered that the instance is gone, and so has changed nothing.
func sendRequest[Result any](ctx context.Context, c *Client, route string, body any) (result Result, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.options.Timeout, errors.New("no response within "+c.options.Timeout.String()))
	defer cancel()
	for isFirstTry := true; ; isFirstTry = false {
		node, reason, err := c.locate(ctx)
		if err != nil {
			return result, err
		}
		var hasMoved bool
		if err = c.approveNode(ctx, node); err == nil {
			hasMoved, err = node.exchangeJSON(ctx, c.options.Instance, route, body, &result)
		}
		switch {
		case hasMoved && isFirstTry && node != c:
			time.Sleep(maxLocationAge)
		case reason != "" && hasMoved:
			return result, base.Errorf(CodeUnreachable, "no node runs the instance. %s", reason)
		case reason != "" && base.GetCode(err) == CodeUnreachable:
			return result, base.Errorf(CodeUnreachable, "%s Its own node gave no answer: %s", reason, convertError(err).Message)
		default:
			return result, err
		}
	}
}

func (c *Client) approveNode(ctx context.Context, node *Client) error {
	if c.checkNode == nil {
		return nil
	}
	return c.checkNode(ctx, node)
}

func (c *Client) exchangeJSON(ctx context.Context, instance, route string, body, result any) (hasMoved bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	request, err := c.buildRequest(ctx, instance, route, body)
	if err != nil {
		return false, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return false, base.Errorf(CodeUnreachable, "%w", err)
	}
	defer response.Body.Close()
	var reader io.Reader = response.Body
	if route != recoverRoute { // A report has an entry for each lost call.
		reader = io.LimitReader(reader, maxResponseBytes)
	}
	content, err := io.ReadAll(reader)
	switch {
	case err != nil:
		return false, base.Errorf(CodeUnreachable, "read the response: %w", err)
	case response.StatusCode == http.StatusOK && json.Unmarshal(content, result) == nil:
		return false, nil
	case ctx.Err() != nil:
		return false, newAbortedRequestError(ctx)
	}
	return c.decodeFailure(request, response, content)
}

// newAbortedRequestError replaces a failure that is read after ctx has ended. The close of a connection cancels the request on the node,
// whose error for that can arrive before the close is complete.
func newAbortedRequestError(ctx context.Context) error {
	return base.Errorf(CodeUnreachable, "%w", context.Cause(ctx))
}

// decodeFailure takes a response that is not the expected result.
func (c *Client) decodeFailure(request *http.Request, response *http.Response, content []byte) (hasMoved bool, _ error) {
	var failure errorResponse
	switch {
	case json.Unmarshal(content, &failure) == nil && failure.Error != nil:
		return failure.Error.Code == base.CodeMoved || failure.Error.Code == CodeUnreachable, failure.Error
	case response.StatusCode == http.StatusNotFound:
		return false, base.Errorf(CodeUnreachable, "%s does not have %s; %w", c.options.Address, request.URL.Path, ErrUnknownRoute)
	default:
		return false, base.Errorf(CodeUnreachable, "%s sent an unexpected response: %s: %.100q", c.options.Address, response.Status, content)
	}
}

func (c *Client) buildRequest(ctx context.Context, instance, route string, body any) (request *http.Request, err error) {
	if c.options.Address == "" {
		return nil, base.Errorf(CodeUnreachable, "the directory has no admin_address for the instance")
	}
	var content []byte
	if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	method, path, _ := strings.Cut(route, " ")
	location := url.URL{Scheme: "https", Host: c.options.Address, Path: path, RawQuery: url.Values{"instance": {instance}}.Encode()}
	if c.options.TLS == nil {
		location.Scheme = "http"
	}
	if request, err = http.NewRequestWithContext(ctx, method, location.String(), bytes.NewReader(content)); err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "admin address %q: %w", c.options.Address, err)
	}
	request.Header.Set("Content-Type", jsonMediaType)
	if c.options.Token != "" {
		request.Header.Set("Authorization", bearerPrefix+c.options.Token)
	}
	return request, nil
}
