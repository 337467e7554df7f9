package callkernelhttp_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestOldReleaseRefusesOnlyARequestWhoseKeyIsUnused(t *testing.T) {
	t.Parallel()
	const path, body = "/calls/booking.book?wait=1m", `{"truck": "t1", "note": "fragile"}`
	d := startDeployment(t, 3)
	d.sendRequest(http.StatusOK, "POST", path, "used", body)
	for expectedStatus, oldRelease := range map[int]*deployment{
		http.StatusBadRequest: serveBookAs[struct{ Truck string }, int](d),
		http.StatusNotFound:   d.serve(callkernelhttp.Options{AllowAnonymous: true}),
	} {
		for range d.nodes {
			oldRelease.sendRequest(http.StatusServiceUnavailable, "POST", path, "used", body)
			oldRelease.sendRequest(expectedStatus, "POST", path, "unused", body)
		}
	}
	otherClient, _ := d.serveClients()
	otherClient.sendRequest(http.StatusBadRequest, "POST", path, "used", `{"unknown": 1}`)
	assert.Contains(t, d.sendRequest(http.StatusOK, "POST", path, "unused", body), `"response":2`, "a lookup must not store its key")
}

func serveAmendmentAs[T any](d *deployment) *deployment {
	return d.serve(callkernelhttp.Options{AllowAnonymous: true},
		callkernelhttp.ExposeMethod(review, nil), callkernelhttp.ExposeSignal(callkernel.NewSignal[T]("amendment")))
}

func TestOldReleaseRefusesOnlyASignalWhoseKeyIsUnused(t *testing.T) {
	t.Parallel()
	const body = `{"note": "fragile"}`
	d := startDeployment(t, 3)
	path, newRelease := d.submitReview("review")+"/signals/amendment", serveAmendmentAs[order](d)
	newRelease.sendRequest(http.StatusNoContent, "POST", path, "used", body)
	for expectedStatus, oldRelease := range map[int]*deployment{http.StatusBadRequest: serveAmendmentAs[struct{}](d), http.StatusNotFound: d} {
		for range d.nodes {
			oldRelease.sendRequest(http.StatusServiceUnavailable, "POST", path, "used", body)
			oldRelease.sendRequest(expectedStatus, "POST", path, "unused", body)
		}
	}
	newRelease.sendRequest(http.StatusNoContent, "POST", path, "unused", body)
}

// It runs alone, since parallel tests under the race detector delay its large payload beyond the timeout of a request.
func TestRepetitionThatANewFieldTakesBeyondTheLimitFindsItsKey(t *testing.T) {
	type extendedOrder struct {
		order

		Weights [16]int
	}
	buildBody := func(limit int) string { return `{"truck": "t1", "note": "` + strings.Repeat("-", limit-40) + `"}` }
	d := startDeployment(t, 1)
	first := d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", buildBody(maxPayloadBytes))
	extended := serveBookAs[extendedOrder, int](d)
	assert.Equal(t, first, extended.sendRequest(http.StatusOK, "POST", "/calls/booking.book", "key", buildBody(maxPayloadBytes)))
	extended.sendRequest(http.StatusRequestEntityTooLarge, "POST", "/calls/booking.book", "unused", buildBody(maxPayloadBytes))
	path := d.submitReview("review") + "/signals/amendment"
	serveAmendmentAs[order](d).sendRequest(http.StatusNoContent, "POST", path, "key", buildBody(base.MaxSignalBytes))
	serveAmendmentAs[extendedOrder](d).sendRequest(http.StatusNoContent, "POST", path, "key", buildBody(base.MaxSignalBytes))
}

func TestMarkupCountsWithItsOwnLength(t *testing.T) {
	t.Parallel()
	body := `{"truck": "t1", "note": "` + strings.Repeat("<&>", maxPayloadBytes/12) + `"}`
	startDeployment(t, 1).sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", body)
}

func TestQueryThatOnlyItsOwnerRefusesCanBeRepeated(t *testing.T) {
	t.Parallel()
	newRelease := startDeployment(t, 1).serve(callkernelhttp.Options{AllowAnonymous: true},
		callkernelhttp.ExposeQuery(callkernel.NewQuery[order, int]("booking", "added"), getTruck),
		callkernelhttp.ExposeQuery(callkernel.NewQuery[string, int]("booking", "count"), strings.ToLower))
	// A timeout has the same status, but names no code.
	assert.Contains(t, newRelease.sendRequest(http.StatusServiceUnavailable, "POST", "/queries/booking.added", "", `{"truck": "t1"}`), "unknown_method")
	assert.Contains(t, newRelease.sendRequest(http.StatusServiceUnavailable, "POST", "/queries/booking.count", "", `"t1"`), "invalid_payload")
}
