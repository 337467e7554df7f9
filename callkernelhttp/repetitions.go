package callkernelhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node of another release may have accepted a request that this one refuses. A client that is told that its repetition is invalid
// would use a new key, so such a refusal stands only if the key is unused. The lookup is a request that an instance of any release
// refuses, but only after it has looked for the key.

var errKeyInUse = base.Errorf(codeUnavailable,
	"the Idempotency-Key belongs to an earlier request, and this node cannot accept this one; if it is the same, repeat it at another node or later")

// keyLookup returns nil if the idempotency key of a request is unused.
type keyLookup func(context.Context) error

// confirmRefusal returns the error of a request, unless that could deny an earlier request with the same key.
func confirmRefusal(ctx context.Context, refusal error, body *requestBody, lookUpKey keyLookup) error {
	switch base.GetCode(refusal) {
	case base.CodeUnknownMethod, base.CodePayloadTooLarge:
	case base.CodeInvalidPayload:
		if !json.Valid(body.text) { // No release accepts it.
			return refusal
		}
	default:
		return refusal
	}
	if body != nil {
		body.release()
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return cmp.Or(lookUpKey(ctx), refusal)
}

// convertLookupError takes the error of the request that a keyLookup has sent.
func convertLookupError(err error) error {
	switch code := base.GetCode(err); {
	case err == nil || code == base.CodeIdempotencyConflict:
		return errKeyInUse
	case code == base.CodeInvalidArgument || code == base.CodePayloadTooLarge || code == base.CodeUnknownService:
		return nil
	}
	return err
}

// newCallKeyLookup uses two options that exclude each other.
func (h *handler) newCallKeyLookup(method, key string, options callOptions, isForAllInstances bool) keyLookup {
	return func(ctx context.Context) (err error) {
		exclusive := append(slices.Clip(options), callkernel.WithRoutingKey(key), callkernel.WithSameInstanceAs(callkernel.CallID{Epoch: 1, Counter: 1}))
		for offset, character := range method { // Both names can contain a dot.
			if character == '.' && offset <= base.MaxNameBytes && err == nil && h.hasService(method[:offset]) {
				lookup := callkernel.NewMethod[[]byte, []byte](method[:offset], method[offset+1:], callkernel.WithCodec(callkernel.BytesCodec{}))
				if isForAllInstances {
					_, err = lookup.SubmitAll(ctx, h.node, key, nil, exclusive...)
				} else {
					_, err = lookup.Submit(ctx, h.node, key, nil, exclusive...)
				}
				err = convertLookupError(err)
			}
		}
		return err
	}
}

func (h *handler) hasService(name string) bool {
	directory := h.node.Config().Directory
	return slices.ContainsFunc(directory.ListServices(), func(service callkernel.Service) bool { return service.Name == name }) ||
		slices.ContainsFunc(directory.ListInstances(), func(instance callkernel.Instance) bool { return instance.Service == name })
}

// newSignalKeyLookup uses a payload above the limit.
func (h *handler) newSignalKeyLookup(name string, id callkernel.CallID, key string) keyLookup {
	return func(ctx context.Context) error {
		signal := callkernel.NewSignal[[]byte](name, callkernel.WithCodec(callkernel.BytesCodec{}))
		return convertLookupError(signal.Submit(ctx, h.node, id, key, make([]byte, base.MaxSignalBytes+1)))
	}
}
