package certs

import (
	"fmt"
	"time"
)

// A certificate is about to expire in the last tenth of its validity, and at most maxExpiryWarning before its end.
const maxExpiryWarning = 14 * 24 * time.Hour

// ExplainProblem says why the certificate will stop working, or returns "". c may be nil. It does not read the files.
func (c *Credentials) ExplainProblem(now time.Time) string {
	if c == nil {
		return ""
	}
	set := c.getSet()
	expiry := set.expiry.UTC().Format(time.RFC3339)
	if err := c.GetReloadError(); err != nil {
		return fmt.Sprintf("The TLS files cannot be used, so the node keeps its previous certificate, until %s: %v.", expiry, err)
	}
	validity := set.expiry.Sub(set.certificate.Leaf.NotBefore)
	if validity > clockSkewAllowance { // Another issuer may not backdate its certificates.
		validity -= clockSkewAllowance
	}
	if set.expiry.Sub(now) < min(validity/10, maxExpiryWarning) {
		return fmt.Sprintf("The certificate %s, or its authority, expires at %s. Renew it.", c.certFile, expiry)
	}
	return ""
}
