package adminapi

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxRequestBytes allows a ListRequest with the cursors of 6,000 instances.
	maxRequestBytes = 1 << 20
	// maxSmallRequestBytes allows MaxPageSize call ids.
	maxSmallRequestBytes = 32 << 10
	// maxErrorBytes bounds the message of an error, which can quote the request.
	maxErrorBytes = base.MaxTextBytes
	// uploadChunkTimeout is the time in which each maxSmallRequestBytes of a large body must arrive.
	uploadChunkTimeout = 3 * time.Second
)

// serveInTurn lets one request with a large body run at a time, which bounds the memory of any number of them.
func (s Server) serveInTurn(serve endpoint, writer http.ResponseWriter, request *http.Request, operator string) (any, error) {
	if request.ContentLength >= 0 && request.ContentLength <= maxSmallRequestBytes {
		return serve(request, operator)
	}
	if err := s.largeRequestTurn.Acquire(request.Context(), 1); err != nil {
		return nil, err
	}
	defer s.largeRequestTurn.Release(1)
	request = request.WithContext(request.Context()) // A handler must not change the server's request.
	request.Body = &timedBody{ReadCloser: request.Body, controller: http.NewResponseController(writer)}
	return serve(request, operator)
}

// timedBody fails an upload that stalls, which would otherwise block every other large request.
type timedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	// remainingBytes must arrive by the present deadline.
	remainingBytes int
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes <= 0 {
		b.remainingBytes = maxSmallRequestBytes
		_ = b.controller.SetReadDeadline(time.Now().Add(uploadChunkTimeout)) // Behind a writer without deadlines, the server's own applies.
	}
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.remainingBytes)])
	if b.remainingBytes -= count; errors.Is(err, io.EOF) {
		_ = b.controller.SetReadDeadline(time.Time{}) // Its expiry would cancel the request's context.
	}
	return count, err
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
		limited := http.MaxBytesReader(nil, request.Body, limit)
		decoder := json.NewDecoder(limited)
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(body); err == nil {
			_, err = io.Copy(io.Discard, limited) // The end of a timedBody clears its deadline.
		}
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return base.Errorf(base.CodePayloadTooLarge, "the request body exceeds %d bytes", limit)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return base.Errorf(base.CodeInvalidArgument, "request body: %s", base.ShortenText(convertError(err).Message, maxErrorBytes/2))
	}
	return nil
}
