package admin

import (
	"crypto/tls"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
)

// authorizer decides who is an operator.
type authorizer struct {
	options Options
	// hostNames are the names under which requests without credentials are accepted.
	hostNames []string
	// credentials is nil under Config.Insecure.
	credentials *certs.Credentials
}

// identifyClient returns the holder of the client certificate. The handshake's verification is not
// enough: it may be long ago, and a server of the service's own can trust further authorities.
func (a *authorizer) identifyClient(state *tls.ConnectionState) (certs.Identity, error) {
	holder, err := certs.GetClientIdentity(state)
	if err != nil || a.credentials == nil {
		return holder, err
	}
	a.credentials.ReloadFiles()
	return holder, a.credentials.VerifyPeer(&certs.PeerChain{Certificates: state.PeerCertificates})
}

// identifyOperator returns the name under which the request's changes are logged.
func (a *authorizer) identifyOperator(request *http.Request) (string, error) {
	holder, certificateErr := a.identifyClient(request.TLS)
	switch {
	case certificateErr == nil && holder.Role == certs.RoleOperator:
		return holder.Name, nil
	case adminapi.HasToken(request, a.options.Token):
		return TokenOperator, nil
	case a.options.AllowAnonymous:
		return AnonymousOperator, a.checkHost(request)
	case certificateErr == nil:
		return "", base.Errorf(base.CodePermissionDenied, "the client certificate names %s, which is not an operator", holder)
	case request.TLS != nil && len(request.TLS.PeerCertificates) > 0:
		return "", base.Errorf(base.CodePermissionDenied, "the client certificate is refused: %w", certificateErr)
	case request.TLS == nil && a.options.Token == "":
		return "", base.Errorf(base.CodePermissionDenied, "without TLS, the service must set Token or AllowAnonymous in admin.Options")
	default:
		return "", base.Errorf(base.CodePermissionDenied, "the request has neither an operator certificate nor a valid token")
	}
}

func (a *authorizer) identifyDataOperator(request *http.Request) (string, error) {
	name, err := a.identifyOperator(request)
	isDefault := a.options.DataOperators == nil && name != TokenOperator && name != AnonymousOperator
	if err == nil && !isDefault && !slices.Contains(a.options.DataOperators, name) {
		return "", base.Errorf(base.CodePermissionDenied, "operator %s is not in admin.Options.DataOperators", name)
	}
	return name, err
}

// checkHost prevents DNS rebinding, in which another site's name resolves to this server and its
// pages become same-origin. Under TLS the browser rejects the certificate instead.
func (a *authorizer) checkHost(request *http.Request) error {
	host := (&url.URL{Host: request.Host}).Hostname()
	_, parseErr := netip.ParseAddr(host)
	if request.TLS != nil || parseErr == nil || slices.ContainsFunc(a.hostNames, func(name string) bool { return strings.EqualFold(name, host) }) {
		return nil
	}
	return base.Errorf(base.CodePermissionDenied, "host %q is not in admin.Options.AllowedHosts", host)
}

func (a *authorizer) requireKnownHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := a.checkHost(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
