package callkernelhttp_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestResubmissionOfPurgedCallIsDoneWithoutResponse(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	submit := func() string {
		return d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "first", `{"truck": "t1"}`)
	}
	var first struct{ ID callkernel.CallID }
	require.NoError(t, json.Unmarshal([]byte(submit()), &first))
	kerneltest.WaitUntil(t, "the purge", func() bool {
		purgedCount := 0
		for _, node := range d.nodes {
			for _, k := range node.ListKernels() {
				report, _ := k.Purge(t.Context(), callkernel.PurgeRequest{CallIDs: []callkernel.CallID{first.ID}}) // A move is an error.
				purgedCount += len(report.Calls)
			}
		}
		return purgedCount > 0
	})
	for range d.nodes {
		assert.Regexp(t, `"state":"done".*"response_error":{"code":"expired"`, submit())
	}
	assert.Equal(t, "1\n", d.sendRequest(http.StatusOK, "POST", "/queries/booking.count", "", `{"truck": "t1"}`))
}
