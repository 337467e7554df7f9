package adminapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForceTimeoutExcludesElectionWait(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte("{}")) // The client reports a failed write.
	}))
	defer server.Close()
	client := NewClient(ClientOptions{Address: server.Listener.Addr().String(), Timeout: time.Nanosecond})
	defer client.Close()
	_, err := client.ForceInstance(t.Context(), ForceRequest{Instance: "payments.0"})
	require.NoError(t, err)
}

func TestRecoveryReportMayExceedResponseLimit(t *testing.T) {
	const paddingBlockBytes = 1 << 20
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		padding := strings.Repeat(" ", paddingBlockBytes)
		for range maxResponseBytes / paddingBlockBytes {
			_, _ = io.WriteString(writer, padding) // The client reports a failed write.
		}
		_, _ = io.WriteString(writer, `{"instance":"payments.0"}`)
	}))
	defer server.Close()
	client := NewClient(ClientOptions{Address: server.Listener.Addr().String()})
	defer client.Close()
	report, err := client.RecoverInstance(t.Context(), RecoverRequest{Instance: "payments.0"})
	require.NoError(t, err)
	require.Equal(t, "payments.0", report.Instance)
}
