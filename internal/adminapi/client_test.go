package adminapi

import (
	"net/http"
	"net/http/httptest"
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
