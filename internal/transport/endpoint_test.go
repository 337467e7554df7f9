package transport

import (
	"bytes"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

const eventTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// endpoint is a listening network whose events arrive on channels. frames is unbuffered, so a test
// that does not receive from it stops the endpoint from reading.
type endpoint struct {
	*network

	address     string
	opened      chan base.Conn
	dialErrors  chan error
	frames      chan []byte
	closeErrors chan error
	warnings    logChannel
}

type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

// newEndpoint returns an insecure endpoint if authority is nil.
func newEndpoint(tb testing.TB, name string, authority *certs.Authority) *endpoint {
	tb.Helper()
	var credentials *certs.Credentials
	if authority != nil {
		credentials = certstest.IssueFiles(tb, authority, certs.RoleInstance, name).LoadCredentials(tb)
	}
	return newEndpointWithCredentials(tb, name, credentials)
}

func newEndpointWithCredentials(tb testing.TB, name string, credentials *certs.Credentials) *endpoint {
	tb.Helper()
	const capacity = 4096
	e := &endpoint{
		opened: make(chan base.Conn, capacity), dialErrors: make(chan error, capacity), frames: make(chan []byte),
		closeErrors: make(chan error, capacity), warnings: make(logChannel, capacity),
	}
	options := Options{Instance: name, Credentials: credentials, Logger: slog.New(slog.NewTextHandler(e.warnings, nil))}
	created, err := New(options)
	require.NoError(tb, err)
	require.NoError(tb, created.Listen("127.0.0.1:0", e))
	tb.Cleanup(func() { require.NoError(tb, created.Close()) })
	e.network, _ = created.(*network)
	e.address = e.listener.Addr().String()
	return e
}

func (e *endpoint) HandleOpen(conn base.Conn)           { e.opened <- conn }
func (e *endpoint) HandleDialError(_ string, err error) { e.dialErrors <- err }
func (e *endpoint) HandleClose(_ base.Conn, err error)  { e.closeErrors <- err }

func (e *endpoint) HandleFrame(_ base.Conn, frame []byte) {
	select {
	case e.frames <- bytes.Clone(frame):
	case <-e.lifetime.Done():
	}
}

func (e *endpoint) connectTo(tb testing.TB, server *endpoint) (outbound, inbound base.Conn) {
	tb.Helper()
	e.Dial(server.Instance, server.address)
	return receiveEvent(tb, e.opened), receiveEvent(tb, server.opened)
}

// receiveFrame skips the empty frames that report progress.
func (e *endpoint) receiveFrame(tb testing.TB) []byte {
	tb.Helper()
	for {
		if frame := receiveEvent(tb, e.frames); len(frame) > 0 {
			return frame
		}
	}
}

func (e *endpoint) openRawSocket(t *testing.T, content string) net.Conn {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", e.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte(content))
	require.NoError(t, err)
	return conn
}

func receiveEvent[T any](tb testing.TB, events <-chan T) (event T) {
	tb.Helper()
	select {
	case event = <-events:
	case <-time.After(eventTimeout):
		tb.Fatalf("no event within %s", eventTimeout)
	}
	return event
}

func runInBothModes(t *testing.T, test func(t *testing.T, client, server *endpoint)) {
	t.Helper()
	for mode, authority := range map[string]*certs.Authority{"insecure": nil, "tls": certstest.NewAuthority(t)} {
		t.Run(mode, func(t *testing.T) { test(t, newEndpoint(t, "client", authority), newEndpoint(t, "server", authority)) })
	}
}
