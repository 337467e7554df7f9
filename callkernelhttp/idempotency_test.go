package callkernelhttp_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

func TestIdenticalPostReturnsFirstCallAfterTypeChange(t *testing.T) {
	t.Parallel()
	type extendedOrder struct {
		Weight int       `json:"weight"`
		Due    time.Time `json:"due"`
		Truck  string    `json:"truck"`
		Note   string    `json:"note"`
	}
	d := startDeployment(t, 3)
	extended := d.serve(callkernelhttp.Options{Tokens: []string{token}}, callkernelhttp.ExposeMethod(
		callkernel.NewMethod[extendedOrder, int]("booking", "book"), func(request extendedOrder) string { return request.Truck }))
	first := d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "t"}`)
	for range d.nodes {
		assert.Equal(t, first, extended.sendRequest(http.StatusOK, "POST", "/calls/booking.book", "key", `{"truck": "t"}`))
	}
	for range d.nodes {
		assert.Contains(t, extended.sendRequest(http.StatusUnprocessableEntity, "POST", "/calls/booking.book", "key", `{"truck": "t", "weight": 1}`),
			"idempotency_conflict")
	}
}
