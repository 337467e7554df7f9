package admin_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const token = "0123456789abcdef"

var echoMethod = callkernel.NewMethod[string, string]("web", "echo")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startNode(t *testing.T) *kerneltest.Node {
	cluster := kerneltest.NewCluster(t, "web-1")
	cluster.Start()
	return cluster.Nodes[0]
}

func newHandler(t *testing.T, node *kerneltest.Node, options admin.Options) http.Handler {
	handler, err := admin.NewHandler(node.Kernel, options)
	require.NoError(t, err)
	return handler
}

// serveRequest passes a request to handler in memory. Each of headers is "NAME: VALUE".
func serveRequest(handler http.Handler, route, body string, headers ...string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	for _, header := range append([]string{"Host: 127.0.0.1:7101", "Content-Type: application/json"}, headers...) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	request.Host = request.Header.Get("Host")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestAPIRequiresCredentials(t *testing.T) {
	node := startNode(t)
	for _, options := range []admin.Options{{}, {Token: token}} {
		handler := newHandler(t, node, options)
		for _, route := range []string{
			"GET status", "GET summary", "GET stats", "GET calls/00000000000000aa-7",
			"POST records/list", "POST records/find", "POST cancel", "POST drain", "POST hooks/retry", "POST retire", "POST resolve",
		} {
			route = strings.Replace(route, " ", " /api/v1/", 1)
			for _, credential := range []string{"", "Bearer ", "Bearer wrong", "Bearer " + token} {
				isAdmitted := serveRequest(handler, route, "{}", "Authorization: "+credential).Code != http.StatusForbidden
				assert.Equal(t, options.Token != "" && credential == "Bearer "+token, isAdmitted, "%s with %q", route, credential)
			}
		}
		assert.Equal(t, http.StatusOK, serveRequest(handler, "GET /", "").Code)
	}
}

func TestRequestsFromOtherSitesAreRefused(t *testing.T) {
	node := startNode(t)
	metrics := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	handler := newHandler(t, node, admin.Options{AllowAnonymous: true, AllowedHosts: []string{"web.test"}, Metrics: metrics})
	for header, expected := range map[string]int{
		"Sec-Fetch-Site: cross-site": http.StatusForbidden,
		"Origin: http://other.test":  http.StatusForbidden,
		"Host: other.test:7101":      http.StatusForbidden,
		"Content-Type: text/plain":   http.StatusBadRequest,
	} {
		assert.Equal(t, expected, serveRequest(handler, "POST /api/v1/drain", "{}", header).Code, header)
	}
	assert.False(t, node.GetStats().Draining)
	for _, route := range []string{"GET /api/v1/stats", "GET /metrics"} {
		assert.Equal(t, http.StatusForbidden, serveRequest(handler, route, "", "Host: other.test").Code)
		for _, host := range []string{"WEB.test:7101", "localhost", "[::1]:7101"} {
			assert.Equal(t, http.StatusOK, serveRequest(handler, route, "", "Host: "+host).Code, host)
		}
	}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	node := startNode(t)
	handler := newHandler(t, node, admin.Options{AllowAnonymous: true})
	id := kerneltest.Call(node, echoMethod, "request", callkernel.WithDelay(time.Hour))
	quotedID := `"` + id.String() + `"`
	for _, test := range []struct{ path, body, expected string }{
		{"drain", `{"unod": true}`, "unknown field"},
		{"drain", `{`, "unexpected EOF"},
		{"drain?instance=web-2", `{}`, "does not serve instance"},
		{"cancel", `{"call_ids": ["12"]}`, "16 hexadecimal digits"},
		{"cancel", `{"call_ids": [` + quotedID + `, "00000000000000aa-7"]}`, "unknown_call"},
		{"cancel", `{"call_ids": [` + strings.Repeat(quotedID+",", 500) + quotedID + `]}`, "the limit is 500"},
		{"records/list", `{"limit": 501}`, "limit 501"},
		{"records/list", `{"kinds": ["calls"]}`, "is not one of"},
	} {
		assert.Contains(t, serveRequest(handler, "POST /api/v1/"+test.path, test.body).Body.String(), test.expected)
	}
	assert.False(t, node.GetStats().Draining)
	assert.Equal(t, callkernel.StatePending, node.GetStatus(id).State)
}

func TestHealthChecksFollowKernel(t *testing.T) {
	node := kerneltest.NewCluster(t, "web-1").Nodes[0]
	require.NoError(t, node.Open())
	handler := newHandler(t, node, admin.Options{})
	readChecks := func() []string {
		return strings.Fields(serveRequest(handler, "GET /healthz", "").Body.String() + serveRequest(handler, "GET /readyz", "").Body.String())
	}
	assert.Equal(t, []string{"ok", "not_started"}, readChecks())
	require.NoError(t, node.Kernel.Start(t.Context()))
	require.NoError(t, node.Kernel.WaitActive(t.Context()))
	assert.Equal(t, []string{"ok", "ok"}, readChecks())
	require.NoError(t, node.Kernel.Drain(t.Context()))
	assert.Equal(t, []string{"ok", "draining"}, readChecks())
	node.Stop()
	assert.Equal(t, []string{"stopped", "stopped"}, readChecks())
	assert.Equal(t, http.StatusServiceUnavailable, serveRequest(handler, "GET /healthz", "").Code)
}

func TestLookupWorksWhileWriterIsBlocked(t *testing.T) {
	node := startNode(t)
	handler := newHandler(t, node, admin.Options{AllowAnonymous: true})
	id := kerneltest.Call(node, echoMethod, "request", callkernel.WithDelay(time.Hour))
	var body string
	node.Update(func(context.Context, *callkernel.Tx) error {
		responses := make(chan string)
		go func() { responses <- serveRequest(handler, "GET /api/v1/calls/"+id.String(), "").Body.String() }()
		body = <-responses
		return nil
	})
	assert.Contains(t, body, "the writer of web-1 did not respond")
}

func TestChangesAreLoggedWithoutPayloads(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	node := kerneltest.NewCluster(t, "web-1").Nodes[0]
	node.Config.Logger = slog.New(slog.NewJSONHandler(logFile, nil))
	node.Start()
	handler := newHandler(t, node, admin.Options{Token: token})
	serveRequest(handler, "POST /api/v1/cancel",
		`{"call_ids": [`+strings.Repeat(`"00000000000000aa-1",`, 9)+`"00000000000000bb-2"]}`, "Authorization: Bearer "+token)
	serveRequest(handler, "POST /api/v1/resolve",
		`{"call_id": "00000000000000aa-7", "state": "done", "response": "c2VjcmV0"}`, "Authorization: Bearer "+token)
	content, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	assert.Regexp(t, `"operator":"\(token\)".*resolve.*00000000000000aa-7`, string(content))
	assert.Contains(t, string(content), `"call_count":10`)
	assert.NotRegexp(t, "bb-2|c2VjcmV0|"+token, string(content))
}

func TestStartRejectsInvalidOptions(t *testing.T) {
	node := startNode(t)
	_, err := admin.Start(node.Kernel, admin.Options{})
	require.ErrorContains(t, err, "no admin address")
	_, err = admin.Start(node.Kernel, admin.Options{ListenAddress: "127.0.0.1:0", Token: "short"})
	require.ErrorContains(t, err, "at least 16 bytes")
}

func TestServerFollowsCertificateRotationAndStopsWithKernel(t *testing.T) {
	stem := filepath.Join(t.TempDir(), "web-1")
	files := &callkernel.TLSConfig{CAFile: stem + ".ca", CertFile: stem + ".crt", KeyFile: stem + ".key"}
	authority, err := certs.NewAuthority(time.Hour)
	require.NoError(t, err)
	require.NoError(t, authority.WriteCertFile(files.CAFile))
	issueCertificate := func(host string) {
		pair, err := authority.IssueKeyPair(certs.Identity{Role: certs.RoleInstance, Name: "web-1"}, time.Hour, "127.0.0.1", host)
		require.NoError(t, err)
		require.NoError(t, pair.WriteFiles(files.CertFile, files.KeyFile))
	}
	issueCertificate("first.test")
	node := kerneltest.NewCluster(t, "web-1").Nodes[0]
	node.Config.Insecure, node.Config.TLS = false, files
	node.Start()
	server, err := admin.Start(node.Kernel, admin.Options{ListenAddress: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.CertPEM)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	checkResponse := func(path string, expectedStatus int, expectedHost string) {
		response, err := client.Get("https://" + server.Address() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, expectedStatus, response.StatusCode)
		assert.Equal(t, []string{expectedHost}, response.TLS.PeerCertificates[0].DNSNames)
	}
	checkResponse("/healthz", http.StatusOK, "first.test")
	issueCertificate("second.test")
	checkResponse("/api/v1/stats", http.StatusForbidden, "second.test")

	node.Stop()
	kerneltest.WaitUntil(t, "the server refuses connections", func() bool {
		conn, err := net.Dial("tcp", server.Address())
		return err != nil || conn.Close() != nil
	})
}
