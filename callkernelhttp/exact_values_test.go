package callkernelhttp_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// serveBookAs exposes booking.book with the types of another release.
func serveBookAs[Req, Resp any](d *deployment, options ...callkernel.MethodOption) *deployment {
	method := callkernel.NewMethod[Req, Resp]("booking", "book", options...)
	return d.serve(callkernelhttp.Options{AllowAnonymous: true}, callkernelhttp.ExposeMethod(method, func(Req) string { return "t1" }),
		callkernelhttp.ExposeQuery(callkernel.NewQuery[order, Resp]("booking", "count"), getTruck))
}

func TestUndecodableResponseDoesNotBlameTheRequest(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	oldRelease := serveBookAs[order, string](d)
	var answer struct{ ID string }
	body := oldRelease.sendRequest(http.StatusServiceUnavailable, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "t1"}`)
	require.NoError(t, json.Unmarshal([]byte(body), &answer))
	oldRelease.sendRequest(http.StatusServiceUnavailable, "GET", "/calls/"+answer.ID, "", "")
	oldRelease.sendRequest(http.StatusServiceUnavailable, "GET", "/calls/"+answer.ID+"/watch", "", "")
	oldRelease.sendRequest(http.StatusServiceUnavailable, "POST", "/calls/"+answer.ID+"/cancel", "", "")
	oldRelease.sendRequest(http.StatusServiceUnavailable, "POST", "/queries/booking.count", "", `{"truck": "t1"}`)
	assert.Contains(t, d.sendRequest(http.StatusOK, "GET", "/calls/"+answer.ID, "", ""), `"response":1`)
}

// infiniteCodec decodes each response as a value that JSON lacks.
type infiniteCodec struct{ callkernel.JSONCodec }

func (infiniteCodec) Unmarshal(_ []byte, target any) error {
	*target.(*float64) = math.Inf(1)
	return nil
}

func TestDoneCallIsReturnedWithoutAResponseThatJSONLacks(t *testing.T) {
	t.Parallel()
	d := serveBookAs[order, float64](startDeployment(t, 1), callkernel.WithCodec(infiniteCodec{}))
	body := d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "t1"}`)
	assert.Contains(t, body, `"state":"done"`)
	assert.Contains(t, body, `"response_error":{"code":"invalid_payload"`)
}

func TestMalformedQueryStringIsRefused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	for _, query := range []string{"timeout=500ms;wait=1s", "timeout=500ms%", "timeout=1h&timeout=1s"} {
		d.sendRequest(http.StatusBadRequest, "POST", "/calls/booking.book?"+query, "key", `{"truck": "t1"}`)
	}
}

type defaultedPrice struct {
	Currency string
	Tax      struct{ Cents int }
}

func (p *defaultedPrice) UnmarshalJSON(data []byte) error {
	type plain defaultedPrice
	document := struct {
		plain

		LegacyCurrency string
	}{plain: plain{Currency: "EUR"}}
	err := json.Unmarshal(data, &document)
	if *p = defaultedPrice(document.plain); document.LegacyCurrency != "" {
		p.Currency = document.LegacyCurrency
	}
	return err
}

func TestBodyThatItsTypeCannotHoldIsRefused(t *testing.T) {
	t.Parallel()
	type shipment struct {
		order

		Ports   [2]string
		Weight  float32 `json:",omitempty"`
		Volume  float64
		Price   *defaultedPrice
		Pallets map[int]string
		Extra   any
	}
	d := serveBookAs[shipment, int](startDeployment(t, 1))
	for _, body := range []string{
		`{"Ports": ["Oslo", "Kiel", "Riga"]}`, `{"Weight": 20000001}`, `{"Weight": 1e-50}`, `{"Volume": 9007199254740993}`,
		`{"Price": {"Curency": "NOK"}}`, `{"Price": {"Tax": {"Cent": 5}}}`, `{"truck": "a", "truck": "b"}`, `{"truck": "a", "Tr\u0075ck": "b"}`,
		`{"Pallets": {"1": "a", "01": "b"}}`, `{"Extra": [{"a": 1, "a": 2}]}`, `{"Ports": ["Oslo"]}`,
	} {
		t.Run(body, func(t *testing.T) {
			d := *d
			d.tb = t
			assert.Contains(t, d.sendRequest(http.StatusBadRequest, "POST", "/calls/booking.book", body, body), "invalid_payload")
		})
	}
	for index, body := range []string{
		`{"Ports": ["Oslo", "Kiel"], "Weight": 0.1, "Volume": 0.1234567890123456789}`, `{"Weight": 2147483648, "Price": null}`, `{"Weight": 2.50e7}`,
		`{"Price": {"LegacyCurrency": "NOK"}}`, `{"Extra": {"a": 1, "A": 2}, "Pallets": {"1": "a", "-1": "b"}}`,
	} {
		d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", fmt.Sprint(index), body)
	}
}

func TestEveryErrorIsJSON(t *testing.T) {
	t.Parallel()
	d := serveBookAs[*order, int](startDeployment(t, 1))
	for _, body := range []string{
		d.sendRequest(http.StatusNotFound, "GET", "/calls/", "", ""),
		d.sendRequest(http.StatusMethodNotAllowed, "GET", "/queries/booking.count", "", ""),
	} {
		assert.Contains(t, body, `{"error":{"code":`)
	}
	request, recorder := httptest.NewRequest(http.MethodPost, "/calls/booking.book", nil), httptest.NewRecorder()
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	d.handlers[0].ServeHTTP(recorder, request)
	assert.Contains(t, recorder.Body.String(), `{"error":{"code":"permission_denied"`)
	d.sendRequest(http.StatusBadRequest, "POST", "/calls/booking.book", "key", " null\n")
}
