package admin_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/admin"
)

func TestLargeRequestsGetShortRefusals(t *testing.T) {
	handler, longText := newHandler(t, startNode(t), admin.Options{Token: token}), strings.Repeat("a", 500<<10)
	for _, test := range []struct {
		status      int
		route, body string
	}{
		{http.StatusRequestEntityTooLarge, "cancel", `{"call_ids": [` + strings.Repeat(`"",`, 1<<20) + `""]}`},
		{http.StatusBadRequest, "cancel", `{"call_ids": ["` + longText + `"]}`},
		{http.StatusBadRequest, "drain", `{"` + longText + `": 1}`},
		{http.StatusBadRequest, "records/list", `{"method": "` + longText + `"}`},
		{http.StatusBadRequest, "resolve", `{"state": "` + strings.Repeat(longText, 4) + `"}`},
	} {
		answer := serveRequest(handler, "POST /api/v1/"+test.route, test.body, "Authorization: Bearer "+token)
		assert.Equal(t, test.status, answer.Code, test.route)
		assert.Less(t, answer.Body.Len(), 10<<10, test.route)
	}
}

func TestStalledUploadDoesNotBlockOtherLargeRequests(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(newHandler(t, startNode(t), admin.Options{Token: token}))
	defer server.Close()
	padding := strings.Repeat(" ", 64<<10)
	postRequest := func(body io.Reader) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/api/v1/records/list", body)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}

	stalled, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer stalled.Close()
	_, err = fmt.Fprintf(stalled, "POST /api/v1/records/list HTTP/1.1\r\nHost: admin\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", token, len(padding))
	require.NoError(t, err)
	statusLine, err := bufio.NewReader(stalled).ReadString('\n') // The server sends it on the first read of the body.
	require.NoError(t, err)
	require.Contains(t, statusLine, "100 Continue")

	assert.Equal(t, http.StatusOK, postRequest(strings.NewReader(padding+"{}")))
}
