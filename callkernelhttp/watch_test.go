package callkernelhttp_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// unflushableWriter has neither Flush nor Unwrap, like the writer of many middlewares.
type unflushableWriter struct {
	http.ResponseWriter

	afterWrite func()
}

func (w unflushableWriter) Write(data []byte) (int, error) {
	defer w.afterWrite()
	return w.ResponseWriter.Write(data)
}

func TestWatchThroughWriterWithoutFlushEndsWithFinalState(t *testing.T) {
	t.Parallel()
	d := serveSingleNode(t, setUpBooking, routes...)
	path := d.submitReview("review")
	approve := func() { d.sendRequest(http.StatusNoContent, "POST", path+"/signals/approval", "key", `"granted"`) }
	for _, isOpen := range []bool{true, false} {
		response := httptest.NewRecorder()
		d.handlers[0].ServeHTTP(unflushableWriter{response, approve}, httptest.NewRequest(http.MethodGet, path+"/watch", nil))
		lines := strings.Split(strings.TrimSpace(response.Body.String()), "\n")
		require.Contains(t, lines[len(lines)-1], `"state":"done"`)
		require.Equal(t, isOpen, len(lines) > 1, lines)
	}
}
