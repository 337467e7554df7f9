package rawio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	wrap := func(conn *net.TCPConn, err error) *Conn {
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		wrapped, err := NewConn(conn)
		require.NoError(t, err)
		return wrapped
	}
	return wrap(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), wrap(listener.AcceptTCP())
}

func TestWriteLargerThanTheSocketBuffersArrivesBeforeEOF(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		size, err := client.Write(expected)
		assert.NoError(t, err)
		assert.Equal(t, len(expected), size)
		assert.NoError(t, client.CloseWrite())
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, received))
}

func TestReadReportsDeadlineResetAndClose(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := server.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, server.SetReadDeadline(time.Time{}))
	require.NoError(t, client.SetLinger(0))
	require.NoError(t, client.Close())
	_, err = server.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = server.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = client.Read(buffer)
	assert.ErrorIs(t, err, net.ErrClosed)
}
