package callkernelhttp

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/paging"
)

const (
	cursorParameter = "cursor"
	// maxCursorBytes bounds the JSON of a cursor. Compression keeps similar requests within the URL limits of proxies.
	maxCursorBytes = 256 << 10
)

// cursor is the state of a paging.Pager without an active page. A client may alter it, which gives it nothing that a body could not.
type cursor struct {
	Continuations []paging.Page[json.RawMessage] `json:"continuations"`
	// NextInstance is the first instance that has not begun, or empty.
	NextInstance string `json:"next_instance"`
}

var errInvalidCursor = base.Errorf(base.CodeInvalidArgument, "parameter cursor is not the next_cursor of an answer; omit it for the first page")

// encodeCursor returns nil if pager has no further page.
func encodeCursor[Req, Resp any](pager *paging.Pager[Req, Resp]) (*string, error) {
	var next cursor
	if len(pager.Instances) > 0 {
		next.NextInstance = pager.Instances[0]
	} else if len(pager.Continuations) == 0 {
		return nil, nil
	}
	for _, page := range pager.Continuations {
		encoded, err := jsoncodec.MarshalOutput(page.Request)
		if err != nil {
			return nil, base.Errorf(base.CodeHandlerFailed, "JSON cannot represent the request of the next page: %w", err)
		}
		next.Continuations = append(next.Continuations, paging.Page[json.RawMessage]{Instance: page.Instance, Request: encoded})
	}
	text, err := json.Marshal(next)
	if err != nil || len(text) > maxCursorBytes {
		return nil, base.Errorf(base.CodePayloadTooLarge, "the requests of the next pages exceed the %d bytes of a cursor", maxCursorBytes)
	}
	// Neither a valid level nor a write to a buffer can fail.
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
	_, _ = compressor.Write(text)
	_ = compressor.Close()
	return new(base64.RawURLEncoding.EncodeToString(compressed.Bytes())), nil
}

// takeCursor returns request without its parameter "cursor", and that or nil.
func takeCursor(request *http.Request) (*http.Request, *cursor, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	texts := parameters[cursorParameter]
	if err != nil || len(texts) == 0 { // readDurations reports err.
		return request, nil, nil
	}
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(texts[0]))), maxCursorBytes))
	var start cursor
	if errors.Join(err, json.Unmarshal(text, &start)) != nil || len(texts) > 1 || len(start.Continuations) > paging.MaxActivePages {
		return nil, nil, errInvalidCursor
	}
	parameters.Del(cursorParameter)
	request = request.Clone(request.Context())
	request.URL.RawQuery = parameters.Encode()
	return request, &start, nil
}

// resumePager makes a pager that has all instances continue at start.
func resumePager[Req, Resp any](ctx context.Context, pager *paging.Pager[Req, Resp], start *cursor, limiter *bodyLimiter) error {
	index, isListed := slices.BinarySearch(pager.Instances, start.NextInstance)
	if start.NextInstance == "" {
		index, isListed = len(pager.Instances), len(start.Continuations) > 0
	}
	if !isListed {
		return errInvalidCursor
	}
	pager.Instances = pager.Instances[index:]
	for _, page := range start.Continuations {
		body := &requestBody{limiter: limiter, text: page.Request}
		request, err := decodeBody[Req](ctx, body)
		if body.release(); err != nil {
			return base.Errorf(base.CodeInvalidArgument, "the cursor has a request that this node cannot accept; start again without it")
		}
		pager.Continuations = append(pager.Continuations, paging.Page[Req]{Instance: page.Instance, Request: request})
	}
	return nil
}
