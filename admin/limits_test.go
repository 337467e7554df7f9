package admin_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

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
