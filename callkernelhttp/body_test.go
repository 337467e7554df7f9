package callkernelhttp_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type manifest struct {
	Truck string `json:"truck"`
	Lines []struct{ Item, Description string }
	Notes []struct {
		Texts [16]string `json:",omitzero"`
	}
	Count int
}

func startManifestDeployment(t *testing.T) *deployment {
	return startDeployment(t, 1).serve(callkernelhttp.Options{Tokens: []string{token}},
		callkernelhttp.ExposeMethod(callkernel.NewMethod[manifest, int]("booking", "load"), func(request manifest) string { return request.Truck }))
}

func TestBodyIsLimitedBeforeItIsExpanded(t *testing.T) {
	t.Parallel()
	d := startManifestDeployment(t)
	emptyObjects, longText := "["+strings.Repeat("{},", maxPayloadBytes/4)+"{}]", strings.Repeat("1", maxPayloadBytes/2)
	for _, test := range []struct {
		status             int
		body, expectedText string
	}{
		{413, `{"truck": "t", "Lines": ` + emptyObjects + `}`, "with the fields that it omits"},
		{413, `{"truck": "t", "Notes": ` + emptyObjects + `}`, "once decoded"},
		{400, `{"truck": "t", "Notes": ` + emptyObjects + `} x`, "after top-level value"},
		{400, strings.Repeat("[", maxPayloadBytes), "exceeded max depth"},
		{400, `{"` + longText + `": 1}`, "unknown field"},
		{400, `{"Count": ` + longText + `}`, "of type int"},
	} {
		answer := d.sendRequest(test.status, "POST", "/calls/booking.load", "key", test.body)
		assert.Less(t, len(answer), 1000)
		assert.Contains(t, answer[:min(len(answer), 1000)], test.expectedText)
	}
}

// More requests than fit the budgets pass only if each path releases its shares.
func TestLargeBodiesTakeTurns(t *testing.T) {
	t.Parallel()
	d := startManifestDeployment(t)
	const maxAttemptCount = 8
	var requests sync.WaitGroup
	for index := range 36 {
		body, expectedStatus := `{"truck": "t", "Notes": [`+strings.Repeat("{},", 25_000)+`{}]}`, http.StatusAccepted
		switch index % 3 {
		case 1:
			body, expectedStatus = body[:len(body)-1]+`, "unknown": 1}`, http.StatusBadRequest
		case 2:
			body, expectedStatus = strings.Repeat(" ", maxPayloadBytes+1), http.StatusRequestEntityTooLarge
		}
		requests.Go(func() {
			// On a slow host, a request can reach its timeout in the queue. No repetition returns a share that a path has kept.
			var recorder *httptest.ResponseRecorder
			for range maxAttemptCount {
				request := httptest.NewRequest(http.MethodPost, "/calls/booking.load", strings.NewReader(body))
				request.ContentLength, recorder = -1, httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+token)
				request.Header.Set("Idempotency-Key", fmt.Sprint(index))
				d.handlers[0].ServeHTTP(recorder, request)
				if recorder.Code != http.StatusTooManyRequests && recorder.Code != http.StatusServiceUnavailable {
					break
				}
			}
			assert.Equal(t, expectedStatus, recorder.Code, recorder.Body.String())
		})
	}
	requests.Wait()
}

func TestIdenticalPostFollowsDeclaredChanges(t *testing.T) {
	t.Parallel()
	type renamedOrder struct {
		Vehicle string   `json:"vehicle" callkernel:"formerly=truck"`
		_       struct{} `callkernel:"removed=note"`
	}
	d := startDeployment(t, 1)
	renamed := d.serve(callkernelhttp.Options{Tokens: []string{token}}, callkernelhttp.ExposeMethod(
		callkernel.NewMethod[renamedOrder, int]("booking", "book"), func(request renamedOrder) string { return request.Vehicle }))
	for _, body := range []string{`{"truck": "t", "note": "n"}`, `{ "note": "n" , "note": "n", "truck": "t"}`} {
		first := d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", body, strings.Replace(body, `"note": "n" ,`, "", 1))
		assert.Equal(t, first, renamed.sendRequest(http.StatusOK, "POST", "/calls/booking.book", body, body))
	}
}

// A recorder has no deadlines, like a writer that middleware has wrapped.
func TestStalledUploadsYieldToAWaitingRequest(t *testing.T) {
	t.Parallel()
	d := startManifestDeployment(t)
	postBody := func(key string, body io.Reader) int {
		request, recorder := httptest.NewRequest(http.MethodPost, "/calls/booking.load", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Idempotency-Key", key)
		d.handlers[0].ServeHTTP(recorder, request)
		return recorder.Code
	}
	const stalledCount = 8
	prefix, statuses := strings.Repeat(" ", maxPayloadBytes/2), make(chan int, stalledCount)
	var writers []*io.PipeWriter
	for index := range stalledCount {
		reader, writer := io.Pipe()
		go func() { statuses <- postBody(fmt.Sprint(index), reader) }()
		_, err := io.WriteString(writer, prefix)
		require.NoError(t, err)
		writers = append(writers, writer)
	}
	assert.Equal(t, http.StatusAccepted, postBody("waiting", strings.NewReader(prefix+`{"truck": "t"}`)))

	var results []int
	for _, writer := range writers {
		_, err := io.WriteString(writer, `{"truck": "t"}`)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		results = append(results, <-statuses)
	}
	assert.Contains(t, results, http.StatusTooManyRequests)
	assert.Subset(t, []int{http.StatusAccepted, http.StatusTooManyRequests}, results)
}

func TestHalfOfASurrogatePairIsRefused(t *testing.T) {
	t.Parallel()
	d := startManifestDeployment(t)
	for _, text := range []string{`\ud83d`, `\ud83dab`, `\ude00\ud83d`, `\ud83d\n`, `\\\ud83d\u0041`} {
		assert.Contains(t, d.sendRequest(http.StatusBadRequest, "POST", "/calls/booking.load", "key", `{"truck": "`+text+`"}`), "surrogate pair")
	}
	for index, text := range []string{`\ud83d\uDE00`, `\\ud83d`, `\ufffd\"`} {
		d.sendRequest(http.StatusAccepted, "POST", "/calls/booking.load", fmt.Sprint(index), `{"truck": "`+text+`"}`)
	}
}
