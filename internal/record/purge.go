package record

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A purge removes from a closed record everything that the application has supplied, and keeps its ids, states and times
// (journal/erasure.md). It needs Format8.

// purgedText replaces a text whose presence has a meaning.
const purgedText = "(purged)"

// HashLabel returns an element of CallOptions.LabelHashes.
func HashLabel(name, value string) uint64 {
	digest := sha256.Sum256([]byte(name + "=" + value))
	return binary.LittleEndian.Uint64(digest[:])
}

// ReplaceLabelsWithHashes keeps only ClientLabel, which decides who may read the call.
func (o *CallOptions) ReplaceLabelsWithHashes() {
	labels := o.Labels
	o.Labels = nil
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if name == ClientLabel {
			o.Labels = map[string]string{name: labels[name]}
		} else {
			o.LabelHashes = append(slices.Clip(o.LabelHashes), HashLabel(name, labels[name]))
		}
	}
}

// Purge changes the closed call. Its idempotency key still finds it, and its labels still select it for a purge.
func (c *CallRecord) Purge() {
	options, client := c.GetOptions(), c.GetClient()
	options.ReplaceLabelsWithHashes()
	options.OrderingKey, options.RoutingKey, options.Metadata, options.FieldHashes, options.Precedence = "", "", nil, nil, wire.Precedence{}
	if client == AnyClient {
		options.IdempotencyKey = HTTPKeyPrefix + purgedText
	} else if options.IdempotencyKey != "" {
		options.IdempotencyKey = purgedText
	}
	c.IsPurged, c.Options, c.Request, c.Response = true, &options, Payload{}, Payload{}
	c.Progress, c.Error, c.Hook = "", purgeError(c.Error), Execution{}
}

// Purge changes the closed run.
func (r *RunRecord) Purge() {
	r.IsPurged, r.Request, r.Response, r.Metadata, r.Tags, r.Precedence = true, Payload{}, Payload{}, nil, "", wire.Precedence{}
	r.Progress, r.Error, r.OutsideSteps, r.Execution = "", purgeError(r.Error), nil, Execution{}
}

func purgeError(stored *base.Error) *base.Error {
	if stored == nil || stored.Message == "" {
		return stored
	}
	return &base.Error{Code: stored.Code, Message: purgedText}
}
