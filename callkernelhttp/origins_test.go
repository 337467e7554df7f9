package callkernelhttp_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

func TestPageOfAnotherOriginNeedsTokenOrTrust(t *testing.T) {
	t.Parallel()
	const origin = "https://console.shop.test"
	d := serveSingleNode(t, setUpBooking, routes...)
	authenticate := func(*http.Request) (string, error) { return "cookie-holder", nil }
	for name, test := range map[string]struct {
		options       callkernelhttp.Options
		allowedOrigin string
	}{
		"clients":           {callkernelhttp.Options{Clients: map[string][]string{"console": {token}}}, "*"},
		"tokens":            {callkernelhttp.Options{Tokens: []string{token}}, "*"},
		"trusted":           {callkernelhttp.Options{Authenticate: authenticate, TrustedOrigins: []string{origin}}, origin},
		"trusted_anonymous": {callkernelhttp.Options{AllowAnonymous: true, TrustedOrigins: []string{origin}}, origin},
		"other_trusted":     {callkernelhttp.Options{Authenticate: authenticate, TrustedOrigins: []string{"https://shop.test"}}, ""},
		"cookie":            {callkernelhttp.Options{Authenticate: authenticate}, ""},
		"anonymous":         {callkernelhttp.Options{AllowAnonymous: true}, ""},
	} {
		handler := d.serve(test.options, routes...).handlers[0]
		sendRequest := func(method, path string, header http.Header) *httptest.ResponseRecorder {
			request, response := httptest.NewRequest(method, path, strings.NewReader(`{"truck": "t1"}`)), httptest.NewRecorder()
			request.Header, header["Origin"], header["Sec-Fetch-Site"] = header, []string{origin}, []string{"same-site"}
			handler.ServeHTTP(response, request)
			assert.Equal(t, test.allowedOrigin, response.Header().Get("Access-Control-Allow-Origin"), name)
			assert.Equal(t, test.allowedOrigin == origin, response.Header().Get("Access-Control-Allow-Credentials") == "true", name)
			return response
		}
		for _, path := range []string{"/calls/booking.book?wait=1m", "/queries/booking.count"} {
			preflight := sendRequest(http.MethodOptions, path,
				http.Header{"Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"authorization,idempotency-key"}})
			response := sendRequest(http.MethodPost, path, http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {name}})
			if test.allowedOrigin == "" {
				assert.Equal(t, []int{http.StatusForbidden, http.StatusForbidden}, []int{preflight.Code, response.Code}, name)
				assert.Contains(t, response.Body.String(), "Options.TrustedOrigins", name)
				continue
			}
			assert.Equal(t, []int{http.StatusNoContent, http.StatusOK}, []int{preflight.Code, response.Code}, name)
			assert.Equal(t, "authorization,idempotency-key", preflight.Header().Get("Access-Control-Allow-Headers"), name)
			if test.allowedOrigin == "*" {
				assert.Equal(t, http.StatusUnauthorized, sendRequest(http.MethodPost, path, http.Header{"Idempotency-Key": {name}}).Code, name)
			}
		}
	}
	for _, invalid := range []string{"*", "console.shop.test", origin + "/"} {
		_, err := callkernelhttp.NewHandler(d.nodes[0], callkernelhttp.Options{AllowAnonymous: true, TrustedOrigins: []string{invalid}})
		require.ErrorContains(t, err, "Options.TrustedOrigins")
	}
}
