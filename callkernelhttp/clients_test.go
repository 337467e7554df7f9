package callkernelhttp_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	aliceToken   = "alice-0123456789"
	rotatedToken = "alice-9876543210"
	bobToken     = "bob-0123456789ab"
)

func (d *deployment) serveClients() (alice, bob *deployment) {
	served := d.serve(callkernelhttp.Options{Clients: map[string][]string{"alice": {aliceToken}, "bob": {bobToken}}}, routes...)
	return served.withToken(aliceToken), served.withToken(bobToken)
}

func (d *deployment) requireNoAccess(path string) {
	for range d.servers {
		d.sendRequest(http.StatusNotFound, "GET", path, "", "")
	}
	d.sendRequest(http.StatusNotFound, "GET", path+"/watch", "", "")
	d.sendRequest(http.StatusNotFound, "POST", path+"/cancel", "", "")
	d.sendRequest(http.StatusNotFound, "POST", path+"/signals/approval", "decision", `"forged"`)
}

func TestKeysAndCallsBelongToTheirClient(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	alice, bob := d.serveClients()
	alicePath, bobPath := alice.submitReview("shared"), bob.submitReview("shared")
	require.NotEqual(t, alicePath, bobPath)
	bob.requireNoAccess(alicePath)
	alice.requireNoAccess(bobPath)
	d.requireNoAccess(alicePath)

	rotated := d.serve(callkernelhttp.Options{Clients: map[string][]string{"alice": {rotatedToken}}}, routes...).withToken(rotatedToken)
	for range d.nodes {
		assert.Equal(t, alicePath, rotated.submitReview("shared"))
		assert.Equal(t, bobPath, bob.submitReview("shared"))
	}
	rotated.sendRequest(http.StatusNoContent, "POST", alicePath+"/signals/approval", "decision", `"granted"`)
	assert.Contains(t, rotated.sendRequest(http.StatusOK, "GET", alicePath+"?wait=1m", "", ""), `"response":"granted"`)

	// Another client's request under the same key is no conflict, but its own is.
	for index, client := range []*deployment{alice, bob} {
		client.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "order", fmt.Sprintf(`{"truck": "t%d"}`, index))
		client.sendRequest(http.StatusUnprocessableEntity, "POST", "/calls/booking.book", "order", `{"truck": "other"}`)
	}
}

func TestAuthenticateNamesTheClient(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1).serve(callkernelhttp.Options{Authenticate: func(request *http.Request) (string, error) {
		if name := request.Header.Get("Authorization")[len("Bearer"):]; name != " refused" {
			return name[min(1, len(name)):], nil
		}
		return "alice", errors.New("refused")
	}}, routes...)
	path := d.withToken("alice").submitReview("key")
	d.withToken("bob").requireNoAccess(path)
	for _, name := range []string{"refused", "", "*"} {
		d.withToken(name).sendRequest(http.StatusUnauthorized, "GET", path, "", "")
	}
}

func TestAmbiguousTokensAreRefused(t *testing.T) {
	t.Parallel()
	node := startDeployment(t, 1).nodes[0]
	_, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{Tokens: []string{aliceToken, bobToken}})
	require.ErrorContains(t, err, "Options.Clients")
	_, err = callkernelhttp.NewHandler(node, callkernelhttp.Options{Clients: map[string][]string{"alice": {token}, "bob": {token}}})
	require.ErrorContains(t, err, "have the same token")
}

func TestOnlyDefaultClientAccessesCallsOfTheService(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	id, err := review.Submit(t.Context(), d.nodes[0], "own", order{})
	require.NoError(t, err)
	alice, _ := d.serveClients()
	alice.requireNoAccess("/calls/" + id.String())
	d.sendRequest(http.StatusAccepted, "GET", "/calls/"+id.String(), "", "")
}

// A node of b70e4a4 submits the key of any client with the prefix "http:" and without a client, for which record.AnyClient stands.
func TestKeyWithoutClientTakesEffectOnce(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	alice, _ := d.serveClients()
	submitWithoutClient := func(key string) callkernel.CallID {
		id, err := book.Submit(t.Context(), d.nodes[0], "http:"+key, order{Truck: key}, callkernel.WithRoutingKey(key),
			callkernel.WithLabel(record.ClientLabel, record.AnyClient))
		require.NoError(t, err)
		return id
	}
	id := submitWithoutClient("before")
	for range d.nodes {
		assert.Contains(t, alice.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "before", `{"truck": "before"}`), id.String())
		d.sendRequest(http.StatusOK, "GET", "/calls/"+id.String(), "", "")
	}
	alice.requireNoAccess("/calls/" + id.String())
	alice.sendRequest(http.StatusUnprocessableEntity, "POST", "/calls/booking.book", "before", `{"truck": "other"}`)
	during := alice.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "during", `{"truck": "during"}`)
	assert.Contains(t, during, submitWithoutClient("during").String())
}

func TestOwnKeyWithHTTPPrefixBelongsToNoClient(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	alice, _ := d.serveClients()
	submitOwnReview := func(key string) string {
		id, err := review.Submit(t.Context(), d.nodes[0], "http:"+key, order{})
		require.NoError(t, err)
		return "/calls/" + id.String()
	}
	const firstKey, secondKey = "//erp.example/orders/17", "18"
	ownPath := submitOwnReview(firstKey)
	alice.requireNoAccess(ownPath)
	d.sendRequest(http.StatusAccepted, "GET", ownPath, "", "")
	assert.NotEqual(t, ownPath, alice.submitReview(firstKey))
	assert.Equal(t, ownPath, submitOwnReview(firstKey))

	alicePath := alice.submitReview(secondKey)
	ownPath = submitOwnReview(secondKey)
	alice.requireNoAccess(ownPath)
	assert.Equal(t, alicePath, alice.submitReview(secondKey))
	assert.Equal(t, ownPath, submitOwnReview(secondKey))
}
