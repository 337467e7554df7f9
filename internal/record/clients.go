package record

import "strings"

// A call that package callkernelhttp has submitted belongs to one client. These values are stored, so they never change.
const (
	// ClientLabel is the label that holds the name of the client.
	ClientLabel = "callkernel.client"
	// HTTPKeyPrefix keeps the idempotency keys of clients apart from those that the service's own code chooses.
	HTTPKeyPrefix = "http:"
	// AnyClient is the client of an HTTP call of database format 4, which did not record one. It is not a valid name.
	AnyClient = "*"
)

// GetClient returns the name of the HTTP client that submitted the call, AnyClient, or "" for a call of the service's own code.
func (c *CallRecord) GetClient() string {
	options := c.GetOptions()
	client := options.Labels[ClientLabel]
	if client == "" && strings.HasPrefix(options.IdempotencyKey, HTTPKeyPrefix) {
		return AnyClient
	}
	return client
}
