package callkernelhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

// The memory of concurrent requests is bounded in two stages, each of which a large request waits for: its text, and then its
// decoded value. It holds both until it is committed. A small request waits for neither (journal/input-limits.md).
const (
	maxSmallBodyBytes  = 64 << 10
	maxSmallValueBytes = 256 << 10
	// textBudgetBodies is the budget for text, in bodies of the largest size.
	textBudgetBodies = 8
	// A value may take maxValueFactor times the largest body, and at least minValueLimit. That is less than the codecs allow,
	// because each long handler holds its request outside the budget, which is for valueBudgetValues such values.
	maxValueFactor    = 4
	minValueLimit     = 16 << 20
	valueBudgetValues = 4
	// maxCauseBytes bounds the text of a decoder's error, which quotes the body.
	maxCauseBytes = 300
)

var errBusy = base.Errorf(base.CodeBacklogFull, "the node is busy with other large requests; repeat this one")

type bodyLimiter struct {
	maxBodyBytes, maxValueBytes int64
	textBudget, valueBudget     *semaphore.Weighted
	// textWaiterCount is the number of requests that wait for textBudget.
	textWaiterCount atomic.Int64
}

func newBodyLimiter(maxBodyBytes int64) *bodyLimiter {
	maxValueBytes := max(minValueLimit, maxValueFactor*maxBodyBytes)
	return &bodyLimiter{
		maxBodyBytes: maxBodyBytes, maxValueBytes: maxValueBytes,
		textBudget: semaphore.NewWeighted(textBudgetBodies * maxBodyBytes), valueBudget: semaphore.NewWeighted(valueBudgetValues * maxValueBytes),
	}
}

// requestBody is the text of a request, with its shares of the budgets.
type requestBody struct {
	limiter               *bodyLimiter
	text                  []byte
	textShare, valueShare int64
}

// release can be called repeatedly.
func (b *requestBody) release() {
	b.limiter.textBudget.Release(b.textShare)
	b.limiter.valueBudget.Release(b.valueShare)
	b.text, b.textShare, b.valueShare = nil, 0, 0
}

// readBody returns a body that the caller must release.
func (l *bodyLimiter) readBody(writer http.ResponseWriter, request *http.Request) (*requestBody, error) {
	body := &requestBody{limiter: l}
	var err error = &http.MaxBytesError{}
	if request.ContentLength <= l.maxBodyBytes {
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // A wrapped writer may have no deadlines.
		if err = body.readText(request, http.MaxBytesReader(writer, request.Body, l.maxBodyBytes)); err == nil {
			_ = controller.SetReadDeadline(time.Time{}) // The same.
			return body, nil
		}
	}
	body.release()
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, base.Errorf(base.CodePayloadTooLarge, "the body exceeds %d bytes", l.maxBodyBytes)
	} else if errors.Is(err, errBusy) {
		return nil, err
	}
	return nil, base.Errorf(base.CodeInvalidArgument, "read the body: %w", err)
}

func (b *requestBody) readText(request *http.Request, source io.Reader) (err error) {
	if b.text, err = io.ReadAll(io.LimitReader(source, maxSmallBodyBytes)); err != nil || len(b.text) < maxSmallBodyBytes {
		return err
	}
	expectedBytes := request.ContentLength
	if expectedBytes <= 0 {
		expectedBytes = b.limiter.maxBodyBytes
	}
	if !b.limiter.textBudget.TryAcquire(expectedBytes) && !b.limiter.waitForTextBudget(request.Context(), expectedBytes) {
		return errBusy
	}
	b.text, b.textShare = append(make([]byte, 0, expectedBytes), b.text...), expectedBytes
	destination := startUpload(b)
	_, err = io.Copy(destination, source)
	return destination.finishUpload(err)
}

func (l *bodyLimiter) waitForTextBudget(ctx context.Context, byteCount int64) bool {
	l.textWaiterCount.Add(1)
	defer l.textWaiterCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return l.textBudget.Acquire(ctx, byteCount) == nil
}

// reserveValue refuses a text that is too large as a value, and otherwise waits until there is memory for that.
// A body that is decoded again keeps its share, since holders that wait for a second one would block each other.
func (b *requestBody) reserveValue(ctx context.Context, footprint jsoncodec.Footprint) error {
	switch {
	case footprint.EncodedBytes > b.limiter.maxBodyBytes:
		return base.Errorf(base.CodePayloadTooLarge, "with the fields that it omits, the body exceeds %d bytes", b.limiter.maxBodyBytes)
	case footprint.MemoryBytes > b.limiter.maxValueBytes:
		return base.Errorf(base.CodePayloadTooLarge, "the body would occupy about %d bytes once decoded; the limit is %d",
			footprint.MemoryBytes, b.limiter.maxValueBytes)
	case footprint.MemoryBytes > maxSmallValueBytes && b.valueShare == 0:
		if b.limiter.valueBudget.Acquire(ctx, footprint.MemoryBytes) != nil {
			return errBusy
		}
		b.valueShare = footprint.MemoryBytes
	}
	return nil
}

// decodeBody refuses what encoding/json would drop or change silently, such as a misspelled field.
func decodeBody[T any](ctx context.Context, body *requestBody) (value T, err error) {
	body.text = jsoncodec.ApplyDeclaredChanges(bytes.TrimPrefix(body.text, []byte("\uFEFF")), reflect.TypeFor[T]())
	footprint, isBounded := jsoncodec.EstimateFootprint(body.text, reflect.TypeFor[T]())
	if err := body.reserveValue(ctx, footprint); err != nil {
		return value, err
	}
	switch {
	case len(bytes.TrimSpace(body.text)) == 0:
		err = errors.New("it is empty")
	case string(bytes.TrimSpace(body.text)) == "null" && reflect.TypeFor[T]().Kind() == reflect.Pointer:
		err = errors.New("it is null")
	case isBounded && jsoncodec.DecodePlainInput(body.text, &value):
	case !utf8.Valid(body.text):
		err = errors.New("it is not valid UTF-8")
	case !json.Valid(body.text): // A Decoder would expand a valid first value, which reserveValue has not measured.
		err = json.Unmarshal(body.text, &value)
	case hasUnpairedSurrogate(body.text):
		err = errors.New(`a string has half of a surrogate pair, \uD800 to \uDFFF, which is no character`)
	default:
		decoder := json.NewDecoder(bytes.NewReader(body.text))
		decoder.DisallowUnknownFields()
		decoder.UseNumber()
		if err = decoder.Decode(&value); err == nil {
			err = jsoncodec.CheckInput(body.text, reflect.TypeFor[T]())
		}
	}
	if err != nil {
		return value, newBodyTypeError(err)
	}
	return value, nil
}

func newBodyTypeError(cause error) error {
	return base.Errorf(base.CodeInvalidPayload, "the body is not JSON of the expected type: %s", base.ShortenText(cause.Error(), maxCauseBytes))
}

// hasUnpairedSurrogate reports whether valid JSON has an escape that encoding/json would replace by U+FFFD.
func hasUnpairedSurrogate(text []byte) bool {
	const escapeBytes = len(`\u0000`)
	readEscape := func() rune { // It returns 0 for anything but a \u escape.
		if !bytes.HasPrefix(text, []byte(`\u`)) {
			text = text[min(2, len(text)):]
			return 0
		}
		unit, _ := strconv.ParseUint(string(text[2:escapeBytes]), 16, 16) // The text is valid.
		text = text[escapeBytes:]
		return rune(unit)
	}
	for offset := bytes.IndexByte(text, '\\'); offset >= 0; offset = bytes.IndexByte(text, '\\') {
		text = text[offset:]
		if first := readEscape(); utf16.IsSurrogate(first) && utf16.DecodeRune(first, readEscape()) == unicode.ReplacementChar {
			return true
		}
	}
	return false
}
