package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelprom"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestSuspendedRunShowsInStatusShowAndMetrics(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := kerneltest.Call(d.web, callkernel.NewMethod[int, int]("booking", "book"), 1)
	d.waitForOutput("suspended runs: 1", "status", "--problems")
	d.waitForOutput("is suspended on booking-1 until code that fits is deployed: decode request", "calls", "show", id.String())

	metrics := httptest.NewRecorder()
	callkernelprom.NewHandler(d.booking.Kernel).ServeHTTP(metrics, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	assert.Contains(t, metrics.Body.String(), `callkernel_suspended_runs{method="booking.book"} 1`)
}
