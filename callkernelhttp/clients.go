package callkernelhttp

import (
	"context"
	"crypto/sha256"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// DefaultClient is the name of the only client of [Options.Tokens] and [Options.AllowAnonymous]. Unlike any other client, it
// also has access to the calls of exposed methods that the service's own code has made.
const DefaultClient = "default"

const (
	minTokenBytes      = 16
	maxClientNameBytes = 255
)

// Options says who may use a handler. Exactly one of its first four fields must be set.
//
// Every client may use all exposed methods and queries. Its idempotency keys and its calls belong to its name, which is stored
// with each call: no other client can read, signal or cancel them. A name has 1 to 255 bytes, and is not "*".
type Options struct {
	// Clients maps the name of each client to the values that it may send in the header "Authorization: Bearer TOKEN". Each
	// has at least 16 bytes. List two while you replace one. Serve the handler over TLS, since a token is sent as plain text.
	Clients map[string][]string
	// Tokens holds the one token of [DefaultClient]. Several are refused, because they could belong to one client or to
	// several. Clients says which.
	Tokens []string
	// Authenticate returns the name of the client instead, for example from its certificate. An error or an invalid name
	// refuses the request, and is not shown.
	Authenticate func(*http.Request) (client string, err error)
	// AllowAnonymous accepts every request as [DefaultClient], for a listener that only one trusted client can reach.
	AllowAnonymous bool
	// TrustedOrigins lists the other origins, such as "https://console.example.com", whose pages may use the handler with the
	// cookies and certificates of their browser. With Clients or Tokens, a page of any origin may send its token.
	TrustedOrigins []string
	// Schemas replaces the schemas of types in the OpenAPI document, such as that of an enumeration or of a type with a MarshalJSON method.
	// It changes no request's validation.
	Schemas map[reflect.Type]*jsonschema.Schema
}

var errUnauthenticated = callkernel.NewError("unauthenticated", "the request has no valid credentials")

type authenticator func(*http.Request) (client string, err error)

func (o Options) buildAuthenticator() (authenticator, error) {
	isSet := []bool{len(o.Clients) > 0, len(o.Tokens) > 0, o.Authenticate != nil, o.AllowAnonymous}
	switch index := slices.Index(isSet, true); {
	case index < 0 || slices.Contains(isSet[index+1:], true):
		return nil, base.Errorf(base.CodeInvalidArgument, "set exactly one of Clients, Tokens, Authenticate and AllowAnonymous in callkernelhttp.Options")
	case o.AllowAnonymous:
		return func(*http.Request) (string, error) { return DefaultClient, nil }, nil
	case o.Authenticate != nil:
		return func(request *http.Request) (string, error) {
			client, err := o.Authenticate(request)
			if err != nil {
				return "", err
			}
			return client, validateClientName(client)
		}, nil
	case len(o.Tokens) > 1:
		return nil, base.Errorf(base.CodeInvalidArgument, "Options.Tokens has %d tokens, whose holders would share their calls and idempotency keys; "+
			"list each under the name of its client in Options.Clients, or all under %q to replace the token of one client", len(o.Tokens), DefaultClient)
	case len(o.Tokens) == 1:
		return buildTokenAuthenticator(map[string][]string{DefaultClient: o.Tokens})
	}
	return buildTokenAuthenticator(o.Clients)
}

func validateClientName(client string) error {
	if client == "" || len(client) > maxClientNameBytes || client == record.AnyClient {
		return base.Errorf(base.CodeInvalidArgument, "client name %.60q is not valid; it needs 1 to %d bytes, and is not %q",
			client, maxClientNameBytes, record.AnyClient)
	}
	return nil
}

// buildTokenAuthenticator looks up the digest of a token, so that the duration of the lookup reveals no prefix of one.
func buildTokenAuthenticator(tokensByClient map[string][]string) (authenticator, error) {
	clients := map[[sha256.Size]byte]string{}
	for _, client := range slices.Sorted(maps.Keys(tokensByClient)) {
		if err := validateClientName(client); err != nil {
			return nil, err
		}
		for index, token := range tokensByClient[client] {
			if token = strings.TrimSpace(token); len(token) < minTokenBytes { // A token from a file often ends with a newline.
				return nil, base.Errorf(base.CodeInvalidArgument, "token %d of client %q has %d bytes; it needs at least %d",
					index, client, len(token), minTokenBytes)
			}
			digest := sha256.Sum256([]byte(token))
			if other, isUsed := clients[digest]; isUsed && other != client {
				return nil, base.Errorf(base.CodeInvalidArgument, "clients %q and %q have the same token", other, client)
			}
			clients[digest] = client
		}
	}
	return func(request *http.Request) (string, error) {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		client, isKnown := clients[sha256.Sum256([]byte(strings.TrimSpace(token)))]
		if !isKnown || !strings.EqualFold(scheme, "Bearer") {
			return "", errUnauthenticated
		}
		return client, nil
	}, nil
}

// clientKey is the context key of the name of a request's client.
type clientKey struct{}

func getClient(ctx context.Context) string { return ctx.Value(clientKey{}).(string) }

// canAccess reports whether client may use the id of the call. One with record.AnyClient may belong to the service's own code.
func canAccess(client string, status callkernel.Status) bool {
	return status.Client == client || client == DefaultClient && (status.Client == "" || status.Client == record.AnyClient)
}
