package adminapi

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func startStreamServer(t *testing.T, timeout time.Duration, handler http.Handler) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client := NewClient(ClientOptions{Address: server.Listener.Addr().String(), Timeout: timeout})
	t.Cleanup(client.Close)
	return client
}

func newStreamHandler(serve streamFunc[string, string]) http.Handler {
	return serveStream(Server{
		GetDeployment:        func() Deployment { return Deployment{Instances: Fleet{{Name: "a.0"}}} },
		IdentifyDataOperator: func(*http.Request) (string, error) { return "ada", nil }, Logger: slog.New(slog.DiscardHandler),
	}, serve)
}

func TestStreamDetectsEveryTruncationAndChangedData(t *testing.T) {
	client := startStreamServer(t, time.Minute, newStreamHandler(
		func(_ context.Context, _ Target, _, body string, upload io.Reader, output io.Writer) (string, error) {
			_, err := io.Copy(output, upload)
			return body, err
		}))
	response, err := client.openStream(t.Context(), "", sqlRoute, "body", bytes.NewReader([]byte("upload")))
	require.NoError(t, err)
	defer response.Close()
	frames, err := io.ReadAll(response)
	require.NoError(t, err)
	var output bytes.Buffer
	result, err := readFrames(bytes.NewReader(frames), &output)
	require.NoError(t, err)
	assert.Equal(t, `"body" upload`, string(result)+" "+output.String())

	for length := range frames {
		_, err := readFrames(bytes.NewReader(frames[:length]), io.Discard)
		require.Equal(t, CodeUnreachable, base.GetCode(err), length)
	}
	_, err = readFrames(bytes.NewReader(bytes.Replace(frames, []byte("upload"), []byte("UPLOAD"), 1)), io.Discard)
	require.ErrorContains(t, err, "checksum")
}

func TestStreamEndsWhenItsNodeIsUnresponsive(t *testing.T) {
	for _, sendsHeader := range []bool{false, true} {
		client := startStreamServer(t, 50*time.Millisecond, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if writer.Header().Set("Content-Type", streamMediaType); sendsHeader {
				assert.NoError(t, http.NewResponseController(writer).Flush())
			}
			<-request.Context().Done()
		}))
		_, err := client.ExportDatabase(t.Context(), io.Discard)
		assert.Equal(t, CodeUnreachable, base.GetCode(err))
		assert.ErrorContains(t, err, "no response within 50ms")
	}
}

func TestStreamEndsOnTheNodeWhenAClientWithAnUnreadUploadDisconnects(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	client := startStreamServer(t, time.Minute, newStreamHandler(
		func(ctx context.Context, _ Target, _, _ string, _ io.Reader, _ io.Writer) (string, error) {
			cancel()
			<-ctx.Done()
			close(ended)
			return "", ctx.Err()
		}))
	_, err := sendStream[string](ctx, client, repairRoute, "body", bytes.NewReader(make([]byte, 32<<20)), io.Discard)
	require.Error(t, err)
	<-ended
}

// cancellingWriter cancels a context at each write.
type cancellingWriter struct{ cancel func() }

func (w cancellingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func TestStreamIgnoresTheNodesErrorForItsOwnCancel(t *testing.T) {
	client := startStreamServer(t, time.Minute, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", streamMediaType)
		const end = `{"error":{"code":"internal","message":"context canceled"}}`
		_, _ = writer.Write(append([]byte{dataFrame, 0, 0, 0, 1, 'x', endFrame, 0, 0, 0, byte(len(end))}, end...)) // The client reports a failed write.
	}))
	ctx, cancel := context.WithCancelCause(t.Context())
	_, err := client.ExportDatabase(ctx, cancellingWriter{func() { cancel(io.ErrNoProgress) }})
	assert.Equal(t, CodeUnreachable, base.GetCode(err))
	assert.ErrorIs(t, err, io.ErrNoProgress)
}

func TestStreamNamesAnEarlierRelease(t *testing.T) {
	_, err := startStreamServer(t, time.Minute, http.NotFoundHandler()).ExportDatabase(t.Context(), io.Discard)
	require.ErrorIs(t, err, ErrUnknownRoute)
}
