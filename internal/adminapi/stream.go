package adminapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A stream is a request of any size and duration. Its body is a JSON value, directly followed by the upload, if any. Its response is a sequence of
// frames, each with a kind byte and a big-endian 32-bit length. Heartbeats let the client tell a busy node from an unresponsive one.
const (
	heartbeatFrame byte = 'h'
	dataFrame      byte = 'd'
	// endFrame holds a streamEnd. A response without one is incomplete.
	endFrame byte = 'e'

	streamMediaType   = "application/octet-stream"
	frameHeaderBytes  = 5
	maxDataFrameBytes = 256 << 10
	heartbeatInterval = 200 * time.Millisecond
	// frameWriteTimeout ends the stream of a client that does not read, since it may hold a snapshot.
	frameWriteTimeout = 30 * time.Second
)

type streamEnd struct {
	Result json.RawMessage `json:"result,omitzero"`
	Error  *base.Error     `json:"error,omitzero"`
	// Checksum is the XXH64 of all data frames' content.
	Checksum uint64 `json:"checksum,string"`
}

// streamFunc serves a stream for one instance.
type streamFunc[Body, Result any] func(
	ctx context.Context, target Target, operator string, body Body, upload io.Reader, output io.Writer,
) (Result, error)

func serveStream[Body, Result any](s Server, serve streamFunc[Body, Result]) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		var body Body
		var target Target
		var upload io.Reader
		operator, err := s.IdentifyDataOperator(request)
		if err == nil {
			upload, err = decodeStreamBody(controller, request, &body)
		}
		if err == nil {
			target, err = s.selectTarget(request)
		}
		writer.Header().Set("Connection", "close") // The server would otherwise read the rest of a refused upload first.
		if err != nil {
			writeResponse(writer, nil, err)
			return
		}
		writer.Header().Set("Content-Type", streamMediaType)
		frames := &frameWriter{writer: writer, controller: controller, checksum: xxhash.New()}
		result, err := runWithHeartbeats(request.Context(), frames, func(ctx context.Context, output io.Writer) (Result, error) {
			return serve(ctx, target, operator, body, upload, output)
		})
		s.Logger.Info("operator request", "operator", operator, "path", request.URL.Path, "instance", target.Name, "request", body, "error", err)
		frames.writeEnd(result, err)
	}
}

// decodeStreamBody returns the upload that follows body.
func decodeStreamBody(controller *http.ResponseController, request *http.Request, body any) (io.Reader, error) {
	if mediaType := request.Header.Get("Content-Type"); mediaType != streamMediaType { // As for JSON, a browser sends it only after a preflight.
		return nil, base.Errorf(base.CodeInvalidArgument, "Content-Type is %.100q; expected %q", mediaType, streamMediaType)
	}
	if err := controller.EnableFullDuplex(); err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "a middleware around the admin handler hides the connection; give its ResponseWriter "+
			"an Unwrap method, or use admin.StartNode: %w", err)
	}
	timed := &timedBody{ReadCloser: request.Body, controller: controller}
	decoder := json.NewDecoder(io.LimitReader(timed, maxStreamRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "request body: %w", err)
	}
	// The reader of the upload may first wait for its turn, so it starts with a new deadline.
	timed.remainingBytes = 0
	_ = controller.SetReadDeadline(time.Time{}) // EnableFullDuplex has shown that the connection is accessible.
	return io.MultiReader(decoder.Buffered(), timed), nil
}

// runWithHeartbeats ends the context of run once a heartbeat fails. The server does not notice a disconnect while an upload is unread.
func runWithHeartbeats[Result any](
	ctx context.Context, frames *frameWriter, run func(context.Context, io.Writer) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer cancel()
	heartbeats.Go(func() {
		defer cancel()
		for ctx.Err() == nil && frames.writeFrame(heartbeatFrame, nil) == nil {
			select {
			case <-ctx.Done():
			case <-time.After(heartbeatInterval):
			}
		}
	})
	output := bufio.NewWriterSize(frames, maxDataFrameBytes)
	result, err := run(ctx, output)
	if err == nil {
		err = output.Flush()
	}
	return result, err
}

// frameWriter is the server's end of a stream.
type frameWriter struct {
	// mutex orders the heartbeats with the other frames.
	mutex      sync.Mutex
	writer     io.Writer
	controller *http.ResponseController
	checksum   *xxhash.Digest
}

// Write sends data frames.
func (w *frameWriter) Write(data []byte) (int, error) {
	_, _ = w.checksum.Write(data) // It never fails.
	for offset := 0; offset < len(data); offset += maxDataFrameBytes {
		if err := w.writeFrame(dataFrame, data[offset:min(offset+maxDataFrameBytes, len(data))]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func (w *frameWriter) writeFrame(kind byte, content []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	deadlineErr := w.controller.SetWriteDeadline(time.Now().Add(frameWriteTimeout))
	_, headerErr := w.writer.Write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(content))))
	_, contentErr := w.writer.Write(content)
	return errors.Join(deadlineErr, headerErr, contentErr, w.controller.Flush())
}

func (w *frameWriter) writeEnd(result any, err error) {
	end := streamEnd{Checksum: w.checksum.Sum64()}
	if err == nil {
		end.Result, err = json.Marshal(result)
	}
	end.Error = convertError(err)
	encoded, _ := json.Marshal(end)     // Its fields are valid.
	_ = w.writeFrame(endFrame, encoded) // It fails only if the client has disconnected.
	// The server reads a part of an unread upload before it closes the connection.
	_ = w.controller.SetReadDeadline(time.Now().Add(uploadChunkTimeout))
}

// sendStream sends body and upload, which may be nil, and copies the data frames to output. ClientOptions.Timeout bounds each unresponsive
// period of the node.
func sendStream[Result any](ctx context.Context, c *Client, route string, body any, upload io.Reader, output io.Writer) (result Result, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(c.options.Timeout, func() { cancel(errors.New("no response within " + c.options.Timeout.String())) })
	defer idleTimer.Stop()
	node, reason, err := c.locate(ctx)
	if err != nil {
		return result, err
	}
	defer context.AfterFunc(node.lifetime, func() { cancel(nil) })()
	var response io.ReadCloser
	if err = c.approveNode(ctx, node); err == nil {
		response, err = node.openStream(ctx, c.options.Instance, route, body, upload)
	}
	if base.GetCode(err) == CodeUnreachable && reason != "" {
		return result, base.Errorf(CodeUnreachable, "no node runs the instance. %s", reason)
	} else if err != nil {
		return result, err
	}
	defer response.Close()
	encoded, err := readFrames(idleTimeoutReader{response, idleTimer, c.options.Timeout}, output)
	if err != nil && ctx.Err() != nil {
		return result, newAbortedRequestError(ctx)
	} else if err != nil {
		return result, err
	}
	return result, json.Unmarshal(encoded, &result)
}

func (c *Client) openStream(ctx context.Context, instance, route string, body any, upload io.Reader) (io.ReadCloser, error) {
	request, err := c.buildRequest(ctx, instance, route, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", streamMediaType)
	if upload != nil {
		request.Body, request.GetBody, request.ContentLength = io.NopCloser(io.MultiReader(request.Body, upload)), nil, -1
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, base.Errorf(CodeUnreachable, "%w", err)
	}
	if response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == streamMediaType {
		return response.Body, nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes)) // A partial body is reported as an unexpected response.
	_, err = c.decodeFailure(request, response, content)
	return nil, err
}

// idleTimeoutReader runs timer only while it waits for reader, so that a slow output is not taken for an unresponsive node.
type idleTimeoutReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}

// readFrames returns the result in the end frame. An error of output is returned unchanged.
func readFrames(input io.Reader, output io.Writer) (json.RawMessage, error) {
	checksum := xxhash.New()
	var content bytes.Buffer
	for {
		var header [frameHeaderBytes]byte
		_, err := io.ReadFull(input, header[:])
		if content.Reset(); err == nil {
			_, err = io.CopyN(&content, input, min(int64(binary.BigEndian.Uint32(header[1:])), maxResponseBytes))
		}
		var end streamEnd
		switch {
		case err != nil:
			return nil, base.Errorf(CodeUnreachable, "the response is incomplete: %w", err)
		case header[0] == heartbeatFrame:
		case header[0] == dataFrame:
			if _, err := io.MultiWriter(checksum, output).Write(content.Bytes()); err != nil {
				return nil, err
			}
		case header[0] != endFrame || json.Unmarshal(content.Bytes(), &end) != nil:
			return nil, base.Errorf(CodeUnreachable, "the response has an invalid frame of kind %q", header[0])
		case end.Error != nil:
			return nil, end.Error
		case end.Checksum != checksum.Sum64():
			return nil, base.Errorf(CodeUnreachable, "the response does not match its checksum")
		default:
			return end.Result, nil
		}
	}
}
