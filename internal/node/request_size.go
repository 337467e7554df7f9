package node

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// repetitionMarginBytes is how far another release's type or envelope can take the repetition of a request beyond its limit.
const repetitionMarginBytes = 4 << 10

// checkKeyedPayloadSize leaves a payload within that margin to the instance, which looks for its idempotency key first.
func checkKeyedPayloadSize(subject string, payload []byte, limit int) error {
	if len(payload) <= limit+repetitionMarginBytes {
		return nil
	}
	return record.CheckSize(subject, len(payload), limit)
}

// WaitForUnescapedLimit waits while a node of an earlier release would refuse the repetition of a JSON payload that is within limit.
// Such a node writes each "<", ">" and "&" as six bytes, and checks the size before it looks for the idempotency key.
func (n *Node) WaitForUnescapedLimit(ctx context.Context, payload []byte, limit int) error {
	const escapeBytes = 6
	if len(payload) > limit || len(payload)*escapeBytes <= limit {
		return nil
	}
	isUpgraded := func() bool {
		return n.record.DatabaseFormat >= record.DecisionFormat || !slices.ContainsFunc(slices.Collect(maps.Values(n.members.byName)),
			func(m *member) bool { return !m.report.IsObserver && m.report.DatabaseFormat < record.DecisionFormat })
	}
	n.mutex.Lock()
	wasUpgraded := isUpgraded()
	n.mutex.Unlock()
	if wasUpgraded {
		return nil
	}
	var escaped bytes.Buffer
	if json.HTMLEscape(&escaped, payload); escaped.Len() <= limit {
		return nil
	}
	if err := engine.CheckOutsideTransaction(ctx); err != nil {
		return err
	}
	n.logger.Warn("a payload that exceeds its limit with HTML escapes is submitted only once every node is upgraded",
		"bytes", escaped.Len(), "limit", limit)
	return convertRequestError(ctx, n.waitUntil(ctx, &n.waiters, isUpgraded), false)
}

// GetMaxPayloadBytes returns the limit of a request.
func (n *Node) GetMaxPayloadBytes() int { return n.options.Limits.MaxPayloadBytes }
