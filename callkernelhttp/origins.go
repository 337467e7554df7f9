package callkernelhttp

import (
	"net/http"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// originPolicy decides which web pages of other origins may use the handler. A browser adds cookies and client certificates to the
// requests of any page, and reaches listeners that the page's author cannot. It never adds a bearer token.
type originPolicy struct {
	allowsAnyOrigin bool
	trustedOrigins  []string
	protection      *http.CrossOriginProtection
}

func (o Options) buildOriginPolicy() (originPolicy, error) {
	policy := originPolicy{len(o.Clients)+len(o.Tokens) > 0, slices.Clone(o.TrustedOrigins), http.NewCrossOriginProtection()}
	for _, origin := range o.TrustedOrigins {
		if err := policy.protection.AddTrustedOrigin(origin); err != nil {
			return policy, base.Errorf(base.CodeInvalidArgument, "Options.TrustedOrigins: %w", err)
		}
	}
	return policy, nil
}

// allowOrigin sets the CORS headers of the response if the origin of request may read it, and reports that. It keeps the headers of a middleware.
func (p originPolicy) allowOrigin(header http.Header, request *http.Request) bool {
	switch origin := request.Header.Get("Origin"); {
	case origin == "":
		return false
	case header.Get("Access-Control-Allow-Origin") != "":
		return true
	case slices.Contains(p.trustedOrigins, origin):
		header.Set("Access-Control-Allow-Origin", origin)
		header.Set("Access-Control-Allow-Credentials", "true")
	case p.allowsAnyOrigin:
		header.Set("Access-Control-Allow-Origin", "*")
	default:
		return false
	}
	header.Set("Access-Control-Expose-Headers", "Retry-After")
	return true
}

// checkRequest refuses a request that changes state, if a page of an origin that is not allowed has sent it.
func (p originPolicy) checkRequest(request *http.Request) error {
	if p.allowsAnyOrigin || p.protection.Check(request) == nil {
		return nil
	}
	return newOriginError(request)
}

func newOriginError(request *http.Request) error {
	return base.Errorf(base.CodePermissionDenied, "the request comes from a page of another origin, %.200q, which Options.TrustedOrigins does not list",
		request.Header.Get("Origin"))
}

// isPreflight reports whether a browser asks if it may send a request. A preflight has no credentials.
func isPreflight(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.Header.Get("Access-Control-Request-Method") != ""
}

func acceptPreflight(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	writer.Header().Set("Access-Control-Allow-Headers", request.Header.Get("Access-Control-Request-Headers"))
	writer.Header().Set("Access-Control-Max-Age", "600")
	writer.WriteHeader(http.StatusNoContent)
}
