package record

import (
	"strings"

	"github.com/gulmarfreight/callkernel/internal/envelope"
)

// A call that package callkernelhttp has submitted belongs to one client. These values are stored, so they never change.
const (
	// ClientLabel is the label that holds the name of the client. It is empty for the service's own call with a key that has HTTPKeyPrefix.
	ClientLabel = "callkernel.client"
	// HTTPKeyPrefix precedes the idempotency key of a client.
	HTTPKeyPrefix = "http:"
	// AnyClient is the client of an HTTP call of database format 4, which did not record one. It is not a valid name.
	AnyClient = "*"
)

// GetClient returns the name of the HTTP client that submitted the call, AnyClient, or "" for a call of the service's own code.
func (c *CallRecord) GetClient() string {
	options := c.GetOptions()
	if strings.HasPrefix(options.IdempotencyKey, HTTPKeyPrefix) && !c.HasStoredOwner() {
		return AnyClient
	}
	return options.Labels[ClientLabel]
}

// HasStoredOwner reports whether ClientLabel, or its absence, says who made a call with HTTPKeyPrefix. A database has fingerprints
// only once all nodes of its service record clients, and so does every release that gives a request a schema.
func (c *CallRecord) HasStoredOwner() bool {
	options := c.GetOptions()
	client, hasLabel := options.Labels[ClientLabel]
	return client != AnyClient && (hasLabel || options.Fingerprint != 0 || len(envelope.Open(c.Request.Data).Schema) > 0)
}
