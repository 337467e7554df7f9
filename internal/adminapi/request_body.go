package adminapi

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxRequestBytes allows a ListRequest with the cursors of 6,000 instances.
	maxRequestBytes = 1 << 20
	// maxSmallRequestBytes allows MaxPageSize call ids.
	maxSmallRequestBytes = 32 << 10
	// maxErrorBytes bounds the message of an error, which can quote the request.
	maxErrorBytes = base.MaxTextBytes
)

// serializeLargeRequests lets one request with a large body run at a time, which bounds the memory of any number of them.
func serializeLargeRequests(serve endpoint, turn *semaphore.Weighted) endpoint {
	return func(request *http.Request, operator string) (any, error) {
		if request.ContentLength < 0 || request.ContentLength > maxSmallRequestBytes {
			if err := turn.Acquire(request.Context(), 1); err != nil {
				return nil, err
			}
			defer turn.Release(1)
		}
		return serve(request, operator)
	}
}

// decodeBody requires the JSON media type, which a browser sends across origins only after a
// preflight. It rejects unknown fields, since a misspelled one would change a request's meaning.
func (s Server) decodeBody(request *http.Request, body any) error {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != jsonMediaType {
		return base.Errorf(base.CodeInvalidArgument, "Content-Type is %.100q; expected %q", mediaType, jsonMediaType)
	}
	limit := int64(maxRequestBytes)
	if _, isResolve := body.(*ResolveRequest); isResolve {
		limit += int64(base64.StdEncoding.EncodedLen(cmp.Or(s.MaxPayloadBytes, base.PayloadBytesCeiling)))
	}
	var err error = &http.MaxBytesError{}
	if request.ContentLength <= limit {
		decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, limit))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(body)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return base.Errorf(base.CodePayloadTooLarge, "the request body exceeds %d bytes", limit)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return base.Errorf(base.CodeInvalidArgument, "request body: %s", base.ShortenText(convertError(err).Message, maxErrorBytes/2))
	}
	return nil
}
