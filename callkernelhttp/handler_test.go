package callkernelhttp_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	token           = "0123456789abcdef"
	maxPayloadBytes = 2 << 20
)

type order struct {
	Truck string `json:"truck"`
	Note  string `json:"note,omitempty"`
}

func getTruck(request order) string { return request.Truck }

var (
	book       = callkernel.NewMethod[order, int]("booking", "book")
	review     = callkernel.NewMethod[order, string]("booking", "review", callkernel.WithOptionalRoutingKey())
	internal   = callkernel.NewMethod[order, int]("booking", "internal", callkernel.WithOptionalRoutingKey())
	countRows  = callkernel.NewQuery[order, int]("booking", "count")
	approval   = callkernel.NewSignal[string]("approval")
	errNoTruck = callkernel.NewError("no_truck", "the truck does not exist")
)

func countBookings(ctx context.Context, tx *callkernel.Tx, request order) (count int, err error) {
	switch request.Truck {
	case "missing":
		return 0, callkernel.Permanent(errNoTruck)
	case "broken":
		return 0, callkernel.Permanent(errors.New("password=secret"))
	}
	return count, tx.QueryRowContext(ctx, `SELECT count(*) FROM bookings WHERE truck = ?`, request.Truck).Scan(&count)
}

func setUpBooking(ctx context.Context, k *callkernel.Kernel) error {
	book.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request order) (int, error) {
		if _, err := tx.ExecContext(ctx, `INSERT INTO bookings VALUES (?)`, request.Truck); err != nil {
			return 0, err
		}
		return countBookings(ctx, tx, request)
	})
	internal.HandleTx(k, countBookings)
	inspectedTruck.Handle(k, inspectTruck)
	countRows.Handle(k, countBookings)
	review.Handle(k, func(ctx context.Context, run *callkernel.Run, _ order) (callkernel.CommitFunc[string], error) {
		decision, err := approval.Wait(ctx, run, "approval")
		return func(context.Context, *callkernel.Tx) (string, error) { return decision, nil }, err
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS bookings (truck TEXT); CREATE INDEX IF NOT EXISTS trucks ON bookings (truck)`)
		return err
	})
}

// deployment sends each request to its next node.
type deployment struct {
	tb           testing.TB
	nodes        []*callkernel.Node
	handlers     []http.Handler
	servers      []*httptest.Server
	requestCount int
	token        string
}

func startDeployment(tb testing.TB, nodeCount int) *deployment {
	return startDeploymentWith(tb, nodeCount, setUpBooking)
}

func startDeploymentWith(tb testing.TB, nodeCount int, setUp func(context.Context, *callkernel.Kernel) error) *deployment {
	d := &deployment{tb: tb, token: token}
	var entries []callkernel.Instance
	for index := range nodeCount {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint("booking-", index), Service: "booking", Address: kerneltest.ReserveAddress(tb)})
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "booking", Instances: 2, Keyed: true}}, entries...)
	require.NoError(tb, err)
	for _, entry := range entries {
		node, err := callkernel.OpenNode(tb.Context(), callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: tb.TempDir(), Directory: directory, Insecure: true, Development: true,
			Setup: setUp, MaxPayloadBytes: maxPayloadBytes,
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(tb, err)
		tb.Cleanup(func() {
			// The context has ended, so Shutdown cannot wait for a replica that is still catching up.
			if err := node.Shutdown(tb.Context()); !errors.Is(err, callkernel.ErrReplicasNeeded) {
				assert.NoError(tb, err)
			}
		})
		d.nodes = append(d.nodes, node)
	}
	d.waitUntilReady()
	return d.serve(callkernelhttp.Options{Tokens: []string{token + "\n"}}, routes...)
}

// waitUntilReady keeps the start of the instances, which follows OpenNode, out of the timeout of the first request.
func (d *deployment) waitUntilReady() {
	kerneltest.WaitUntil(d.tb, "every instance runs", func() bool {
		kernelCount := 0
		for _, node := range d.nodes {
			kernelCount += len(node.ListKernels())
		}
		return kernelCount == d.nodes[0].Config().Directory.ListServices()[0].Instances
	})
}

var routes = []callkernelhttp.Route{
	callkernelhttp.ExposeMethod(book, getTruck), callkernelhttp.ExposeMethod(review, nil), callkernelhttp.ExposeSignal(approval),
	callkernelhttp.ExposeQuery(countRows, getTruck),
}

// serve returns a deployment with new HTTP servers on the nodes of d.
func (d *deployment) serve(options callkernelhttp.Options, routes ...callkernelhttp.Route) *deployment {
	served := &deployment{tb: d.tb, nodes: d.nodes, token: d.token}
	for _, node := range d.nodes {
		handler, err := callkernelhttp.NewHandler(node, options, routes...)
		require.NoError(d.tb, err)
		server := httptest.NewServer(handler)
		d.tb.Cleanup(server.Close)
		served.handlers, served.servers = append(served.handlers, handler), append(served.servers, server)
	}
	return served
}

// withToken returns a deployment that sends token to the servers of d.
func (d *deployment) withToken(token string) *deployment {
	copied := *d
	copied.token = token
	return &copied
}

func (d *deployment) openRequest(method, path, key, body string) *http.Response {
	d.tb.Helper()
	d.requestCount++
	request, err := http.NewRequestWithContext(d.tb.Context(), method, d.servers[d.requestCount%len(d.servers)].URL+path, strings.NewReader(body))
	require.NoError(d.tb, err)
	request.Header.Set("Authorization", "Bearer "+d.token)
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	require.NoError(d.tb, err)
	return response
}

func (d *deployment) sendRequest(expectedStatus int, method, path, key, body string) string {
	d.tb.Helper()
	response := d.openRequest(method, path, key, body)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(d.tb, err)
	require.Equal(d.tb, expectedStatus, response.StatusCode, "%s %s: %s", method, path, content)
	return string(content)
}

func (d *deployment) submitReview(key string) (path string) {
	var submitted struct{ ID string }
	require.NoError(d.tb, json.Unmarshal([]byte(d.sendRequest(http.StatusAccepted, "POST", "/calls/booking.review", key, `{}`)), &submitted))
	return "/calls/" + submitted.ID
}

func TestResubmissionAtEachNodeMakesOneBooking(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	for _, key := range []string{"first", `"first"`, "first"} {
		assert.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", key, "\uFEFF{\"truck\": \"t1\"}\r\n"), `"response":1`)
	}
	d.sendRequest(http.StatusUnprocessableEntity, "POST", "/calls/booking.book", "first", `{"truck": "t2"}`)
	assert.Equal(t, "1\n", d.sendRequest(http.StatusOK, "POST", "/queries/booking.count", "", `{"truck": "t1"}`))
}

func TestWatchFollowsSignalledCall(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	path := d.submitReview("review")
	response := d.openRequest("GET", path+"/watch", "", "")
	defer response.Body.Close()
	for range 2 {
		d.sendRequest(http.StatusNoContent, "POST", path+"/signals/approval", "decision", `"granted"`)
	}
	var lastLine string
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		lastLine = lines.Text()
	}
	assert.Contains(t, lastLine, `"response":"granted"`)
	assert.JSONEq(t, lastLine, d.sendRequest(http.StatusOK, "GET", path, "", ""))
	d.sendRequest(http.StatusConflict, "POST", path+"/signals/approval", "late", `"refused"`)
	assert.Contains(t, d.sendRequest(http.StatusOK, "POST", path+"/cancel", "", ""), `"stopped":false`)
}

func TestCancelCanBeRepeated(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	path := d.submitReview("review")
	d.sendRequest(http.StatusAccepted, "GET", path+"?wait=10ms", "", "")
	for range 2 {
		assert.Contains(t, d.sendRequest(http.StatusOK, "POST", path+"/cancel?wait=1m", "", ""), `"stopped":true`)
	}
	assert.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/booking.review?timeout=1ms&wait=1m", "short", `{}`), "deadline_exceeded")
}

func TestErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	hiddenID, err := internal.Submit(t.Context(), d.nodes[0], "key", order{})
	require.NoError(t, err)
	for index, test := range []struct {
		status                           int
		method, path, body, expectedText string
	}{
		{400, "POST", "/calls/booking.book", `{"truk": "t"}`, `unknown field \"truk\"`},
		{400, "POST", "/calls/booking.book", ``, "it is empty"},
		{400, "POST", "/calls/booking.book", `{"truck": "t"} {}`, "after top-level value"},
		{400, "POST", "/calls/booking.book", "{\"truck\": \"\xff\"}", "UTF-8"},
		{400, "POST", "/calls/booking.book", `{}`, "routing key has 0 bytes"},
		{400, "POST", "/calls/booking.book?wait=10", `{"truck": "t"}`, "a positive duration"},
		{400, "POST", "/calls/booking.book?wiat=1s", `{"truck": "t"}`, `unknown parameter \"wiat\"`},
		{413, "POST", "/calls/booking.book", strings.Repeat(" ", maxPayloadBytes+1), "exceeds 2097152 bytes"},
		{404, "POST", "/calls/booking.internal", `{}`, "is not exposed"},
		{404, "GET", "/calls/" + hiddenID.String(), ``, "no exposed method has a call"},
		{404, "POST", "/calls/" + hiddenID.String() + "/cancel", ``, "no exposed method has a call"},
		{404, "POST", "/calls/" + hiddenID.String() + "/signals/approval", `""`, "no exposed method has a call"},
		{404, "GET", "/calls/0000000000000001-1", ``, "no exposed method has a call"},
		{400, "GET", "/calls/17", ``, "is not a call id"},
		{422, "POST", "/queries/booking.count", `{"truck": "missing"}`, `"code":"no_truck"`},
		{500, "POST", "/queries/booking.count", `{"truck": "broken"}`, "the service has the cause"},
		{200, "POST", "/calls/booking.book?wait=1m", `{"truck": "missing"}`, `"code":"no_truck"`},
		{200, "POST", "/calls/booking.book?wait=1m", `{"truck": "broken"}`, "the service has the cause"},
	} {
		assert.Contains(t, d.sendRequest(test.status, test.method, test.path, fmt.Sprint(index), test.body), test.expectedText)
	}
	assert.Contains(t, d.sendRequest(400, "POST", "/calls/booking.book", "", `{"truck": "t"}`), "Idempotency-Key has 0 bytes")
	assert.Equal(t, "0\n", d.sendRequest(200, "POST", "/queries/booking.count", "", `{"truck": "t"}`))
}

func TestHandlerRequiresCredentials(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	for _, options := range []callkernelhttp.Options{{}, {Tokens: []string{""}}, {Tokens: []string{token}, AllowAnonymous: true}} {
		_, err := callkernelhttp.NewHandler(d.nodes[0], options)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	}
	for _, authorization := range []string{"", "Bearer", "Bearer " + token[1:], "Basic " + token, token} {
		request := httptest.NewRequest(http.MethodPost, "/queries/booking.count", strings.NewReader(`{"truck": "t"}`))
		recorder := httptest.NewRecorder()
		request.Header.Set("Authorization", authorization)
		d.handlers[0].ServeHTTP(recorder, request)
		assert.Equal(t, http.StatusUnauthorized, recorder.Code, authorization)
	}
}

// FuzzHandler requires an answer other than a server error to any request, and valid JSON wherever that is declared.
func FuzzHandler(f *testing.F) {
	d := startDeployment(f, 1)
	callPath := d.submitReview("seed")
	f.Add(true, "/calls/booking.book", "wait=1s", "key", `{"truck": "t", "note": "\u0000"}`)
	f.Add(true, "/queries/booking.count", "timeout=1s", "", `{"truck": "t"}`)
	f.Add(true, callPath+"/signals/approval", "", `"key"`, `"yes"`)
	f.Add(true, callPath+"/cancel", "wait=1ms", "", "")
	f.Add(false, callPath, "wait=-1s", "", "")
	f.Fuzz(func(t *testing.T, isPost bool, path, parameters, key, body string) {
		if strings.HasSuffix(path, "/watch") || strings.Contains(body, "broken") {
			t.Skip("a watch lasts as long as its call, and that truck fails on purpose")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, recorder := httptest.NewRequestWithContext(ctx, "GET", "/", strings.NewReader(body)), httptest.NewRecorder()
		if request.URL = (&url.URL{Path: path, RawQuery: parameters}); isPost {
			request.Method = "POST"
		}
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Idempotency-Key", key)
		d.handlers[0].ServeHTTP(recorder, request)
		assert.NotEqual(t, http.StatusInternalServerError, recorder.Code, recorder.Body.String())
		if recorder.Header().Get("Content-Type") == "application/json" {
			assert.True(t, json.Valid(recorder.Body.Bytes()))
		}
	})
}

// BenchmarkInterfaces times one request at a time on three nodes, through Go and through HTTP.
func BenchmarkInterfaces(b *testing.B) {
	d := startDeployment(b, 3)
	keyCount := 0
	for _, noteBytes := range []int{256, 1 << 20} {
		request := order{Note: strings.Repeat("a", noteBytes)}
		encodeBody := func() string { return fmt.Sprintf(`{"truck": %q, "note": "%s"}`, request.Truck, request.Note) }
		for _, test := range []struct {
			name string
			run  func(node *callkernel.Node) error
		}{
			{"SubmitAndWait", func(node *callkernel.Node) error {
				_, err := book.SubmitAndWait(b.Context(), node, request.Truck, request, callkernel.WithRoutingKey(request.Truck))
				return err
			}},
			{"HTTPSubmit", func(*callkernel.Node) error {
				d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", request.Truck, encodeBody())
				return nil
			}},
			{"Query", func(node *callkernel.Node) error {
				_, err := countRows.RunAt(b.Context(), node, request.Truck, request)
				return err
			}},
			{"HTTPQuery", func(*callkernel.Node) error {
				d.sendRequest(http.StatusOK, "POST", "/queries/booking.count", "", encodeBody())
				return nil
			}},
		} {
			b.Run(fmt.Sprint(test.name, "/", noteBytes), func(b *testing.B) {
				for b.Loop() {
					keyCount++
					request.Truck = fmt.Sprint(keyCount)
					require.NoError(b, test.run(d.nodes[keyCount%len(d.nodes)]))
				}
			})
		}
	}
}
