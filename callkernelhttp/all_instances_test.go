package callkernelhttp_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const pagedInstanceCount = 20

// pageRequest has a field that float64 cannot represent, which must survive a cursor.
type pageRequest struct {
	Offset          int64  `json:"offset"`
	FailingInstance string `json:"failing_instance,omitzero"`
}

type pageResponse struct {
	Offset  int64  `json:"offset"`
	Padding string `json:"padding"`
}

var listPages = callkernel.NewQuery[pageRequest, pageResponse]("booking", "pages")

func startPagedDeployment(t *testing.T) *deployment {
	entry := callkernel.Instance{Name: "booking-0", Service: "booking", Address: kerneltest.ReserveAddress(t)}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "booking", Instances: pagedInstanceCount, Replicas: 1}}, entry)
	require.NoError(t, err)
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Logger: slog.New(slog.DiscardHandler),
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			listPages.Handle(k, func(_ context.Context, _ *callkernel.Tx, request pageRequest) (pageResponse, error) {
				if request.FailingInstance == k.Instance().Name {
					return pageResponse{}, errNoTruck
				}
				return pageResponse{request.Offset, strings.Repeat("x", 100_000)}, nil
			})
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, node.Shutdown(context.Background())) })
	d := &deployment{tb: t, token: token, nodes: []*callkernel.Node{node}}
	d.waitUntilReady()
	return d.serve(callkernelhttp.Options{Tokens: []string{token}},
		callkernelhttp.ExposeQueryOnAll(listPages, func(request pageRequest, _ pageResponse) (pageRequest, bool) {
			request.Offset++
			return request, request.Offset%10 < 3
		}))
}

func TestQueryOnAllReturnsEachPageOnceThroughCursors(t *testing.T) {
	t.Parallel()
	d := startPagedDeployment(t)
	const firstOffset = 9007199254740990 + 10
	offsets, requestCount := map[string][]int64{}, 0
	for parameter := ""; ; {
		var page struct {
			Responses []struct {
				Instance string
				Response pageResponse
			}
			NextCursor *string `json:"next_cursor"`
		}
		answer := d.sendRequest(http.StatusOK, "POST", "/queries/booking.pages/all?timeout=1m"+parameter, "", fmt.Sprintf(`{"offset": %d}`, firstOffset))
		require.NoError(t, json.Unmarshal([]byte(answer), &page))
		for _, response := range page.Responses {
			offsets[response.Instance] = append(offsets[response.Instance], response.Response.Offset)
		}
		if requestCount++; page.NextCursor == nil {
			break
		}
		assert.Less(t, len(*page.NextCursor), 500)
		parameter = "&cursor=" + *page.NextCursor
	}
	assert.Greater(t, requestCount, 2)
	require.Len(t, offsets, pagedInstanceCount)
	for instance, actual := range offsets {
		assert.Equal(t, []int64{firstOffset, firstOffset + 1, firstOffset + 2}, actual, instance)
	}

	assert.JSONEq(t, `{"instance": "booking.1", "error": {"code": "no_truck", "message": "the truck does not exist"}}`,
		d.sendRequest(http.StatusUnprocessableEntity, "POST", "/queries/booking.pages/all?timeout=1m", "", `{"failing_instance": "booking.1"}`))
	for _, cursor := range []string{"", "null", "e30", "qq4FBAAA__8"} {
		d.sendRequest(http.StatusBadRequest, "POST", "/queries/booking.pages/all?cursor="+cursor, "", `{}`)
	}
	d.sendRequest(http.StatusNotFound, "POST", "/queries/booking.pages", "", `{}`)
}

func TestCallOnAllTakesEffectOncePerInstanceAndClient(t *testing.T) {
	t.Parallel()
	const otherToken = "fedcba9876543210"
	single := startDeployment(t, 3)
	single.sendRequest(http.StatusNotFound, "POST", "/calls/booking.book/all", "key", `{"truck": "t1"}`)
	single.sendRequest(http.StatusNotFound, "POST", "/queries/booking.count/all", "", `{"truck": "t1"}`)
	d := single.serve(callkernelhttp.Options{Clients: map[string][]string{"default": {token}, "other": {otherToken}}},
		callkernelhttp.ExposeMethodOnAll(book), callkernelhttp.ExposeMethodOnAll(review), callkernelhttp.ExposeQueryOnAll(countRows, nil))
	type callList struct {
		State string
		Calls []struct {
			Instance, ID, State string
			Response            any
		}
	}
	submit := func(d *deployment, expectedStatus int, path, body string) (list callList) {
		require.NoError(t, json.Unmarshal([]byte(d.sendRequest(expectedStatus, "POST", path, "key", body)), &list))
		return list
	}
	first := submit(d, http.StatusOK, "/calls/booking.book/all?wait=1m", `{"truck": "t1"}`)
	assert.Equal(t, "done", first.State)
	assert.Equal(t, "booking.1", first.Calls[1].Instance)
	assert.EqualValues(t, 1, first.Calls[1].Response)
	for range d.nodes {
		assert.Equal(t, first, submit(d, http.StatusOK, "/calls/booking.book/all", `{"truck": "t1"}`))
	}
	d.sendRequest(http.StatusUnprocessableEntity, "POST", "/calls/booking.book/all", "key", `{"truck": "t2"}`)
	d.sendRequest(http.StatusServiceUnavailable, "POST", "/calls/booking.book/all", "key", `{"of_another_release": 1}`)
	d.sendRequest(http.StatusBadRequest, "POST", "/calls/booking.book/all", "unused", `{"of_another_release": 1}`)
	d.sendRequest(http.StatusNotFound, "POST", "/calls/booking.book", "unused", `{"truck": "t1"}`)
	d.withToken(otherToken).sendRequest(http.StatusNotFound, "GET", "/calls/"+first.Calls[0].ID, "", "")
	submit(d.withToken(otherToken), http.StatusOK, "/calls/booking.book/all?wait=1m", `{"truck": "t1"}`)
	assert.JSONEq(t, `{"responses": [{"instance": "booking.0", "response": 2}, {"instance": "booking.1", "response": 2}], "next_cursor": null}`,
		d.sendRequest(http.StatusOK, "POST", "/queries/booking.count/all", "", `{"truck": "t1"}`))

	open := submit(d, http.StatusAccepted, "/calls/booking.review/all?wait=10ms", `{}`)
	assert.Equal(t, "running", open.State)
	for _, call := range open.Calls {
		d.sendRequest(http.StatusOK, "POST", "/calls/"+call.ID+"/cancel?wait=1m", "", "")
	}
	assert.Equal(t, "failed", submit(d, http.StatusOK, "/calls/booking.review/all", `{}`).State)
}
