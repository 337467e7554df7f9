//go:build linux

package integration_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/transport"
	"github.com/gulmarfreight/callkernel/internal/wire"
	"github.com/gulmarfreight/callkernel/protocodec"
)

const (
	concurrentRequests = 64
	limitsToken        = "0123456789abcdef"
	bodyBytes          = 4<<20 - 100
	// handlerDuration makes the handlers of all accepted requests hold them at the same time.
	handlerDuration = 3 * time.Second
)

type limitsManifest struct {
	Text  string                               `json:",omitempty"`
	Lines []struct{ Item, Description string } `json:",omitempty"`
	Wide  []wideLine                           `json:",omitempty"`
	Any   any                                  `json:",omitempty"`
	Tree  *treeNode                            `json:",omitempty"`
}

// limitsRequest sends one input. It returns the text of the answer or of the error.
type limitsRequest func(index int) string

// BenchmarkInputLimits sends 64 inputs at once, and reports the peak memory of the process, which includes the senders. So run
// each case in a process of its own. Package replication has the cases for its frames.
func BenchmarkInputLimits(b *testing.B) {
	emptyObjects := func(documentBytes int) string { return repeatElement("{}", documentBytes) }
	for _, test := range []struct {
		name    string
		prepare func(b *testing.B) limitsRequest
	}{
		{"HTTPAbsentFields", func(b *testing.B) limitsRequest { return prepareSubmit(b, `{"Lines":`+emptyObjects(bodyBytes)+`}`) }},
		{"HTTPWideStructs", func(b *testing.B) limitsRequest { return prepareSubmit(b, `{"Wide":`+emptyObjects(bodyBytes)+`}`) }},
		{"HTTPUntypedMaps", func(b *testing.B) limitsRequest {
			return prepareSubmit(b, `{"Any":`+repeatElement(`{"":0}`, bodyBytes)+`}`)
		}},
		{"HTTPUnknownField", func(b *testing.B) limitsRequest { return prepareSubmit(b, `{"`+strings.Repeat("a", bodyBytes)+`":1}`) }},
		{"HTTPValidText", func(b *testing.B) limitsRequest {
			return prepareSubmit(b, `{"Text":"`+strings.Repeat("a", bodyBytes-100)+`"}`)
		}},
		{"HTTPValidWideStructs", func(b *testing.B) limitsRequest { return prepareSubmit(b, `{"Wide":`+emptyObjects(180<<10)+`}`) }},
		{"HTTPValidDeepTree", func(b *testing.B) limitsRequest {
			return prepareSubmit(b, `{"Tree":`+strings.Repeat(`{"Left":`, 7000)+"{}"+strings.Repeat("}", 7001))
		}},
		{"AdminCallIDs", func(b *testing.B) limitsRequest {
			return prepareAdmin(b, "cancel", `{"call_ids":`+repeatElement(`""`, 80<<20)+`}`)
		}},
		{"AdminResolve", func(b *testing.B) limitsRequest {
			return prepareAdmin(b, "resolve", `{"response":"`+strings.Repeat("a", 5<<20)+`"}`)
		}},
		{"JSONPayload", func(*testing.B) limitsRequest {
			document := []byte(emptyObjects(bodyBytes))
			return func(int) string { return fmt.Sprint(callkernel.JSONCodec{}.Unmarshal(document, new([]wideLine))) }
		}},
		{"JSONUnknownField", func(*testing.B) limitsRequest {
			document := []byte(`{"Unknown":` + repeatElement(`{"":0}`, bodyBytes) + `}`)
			return func(int) string { return fmt.Sprint(callkernel.JSONCodec{}.Unmarshal(document, new(struct{}))) }
		}},
		{"ProtobufPayload", func(*testing.B) limitsRequest {
			data := bytes.Repeat([]byte("\x1a\x00"), bodyBytes/2)
			return func(int) string {
				return fmt.Sprint(protocodec.Codec{}.Unmarshal(data, new(*descriptorpb.DescriptorProto)))
			}
		}},
		{"DeepGoValue", func(*testing.B) limitsRequest {
			var chain *treeNode
			for range 3_000_000 {
				chain = &treeNode{Left: chain}
			}
			return func(int) string {
				_, err := callkernel.JSONCodec{}.Marshal(chain)
				return fmt.Sprint(err)
			}
		}},
		{"WireList", func(b *testing.B) limitsRequest {
			return prepareFrame(b, &wire.BatchProbe{Sequences: make([]wire.Sequence, 4<<20)})
		}},
		{"WireLargestFrame", func(b *testing.B) limitsRequest {
			return prepareFrame(b, &wire.Call{Request: make([]byte, base.PayloadBytesCeiling)})
		}},
		{"DirectoryValues", func(b *testing.B) limitsRequest { return prepareDirectory(b, "instances: "+emptyObjects(15<<20)) }},
		{"DirectoryDuplicateKeys", func(b *testing.B) limitsRequest { return prepareDirectory(b, strings.Repeat("a: 1\n", 5000)) }},
		{"CronTooLong", func(*testing.B) limitsRequest { return prepareCron(strings.Repeat("1,", bodyBytes/2) + "1 * * * *") }},
		{"CronWithoutDate", func(*testing.B) limitsRequest { return prepareCron(strings.Repeat("0-59,", 190) + "0 * * 31 2 *") }},
		{"IDs", func(*testing.B) limitsRequest {
			text := []byte("0000000000000001-" + strings.Repeat("1", bodyBytes))
			return func(int) string {
				return fmt.Sprint(new(callkernel.CallID).UnmarshalText(text), new(callkernel.CancelID).UnmarshalText(text))
			}
		}},
	} {
		b.Run(test.name, func(b *testing.B) { measureRequests(b, test.prepare(b)) })
	}
}

func measureRequests(b *testing.B, send limitsRequest) {
	var count atomic.Int64
	answers := make([]string, concurrentRequests)
	for b.Loop() {
		var requests sync.WaitGroup
		for index := range answers {
			requests.Go(func() { answers[index] = send(int(count.Add(1))) })
		}
		requests.Wait()
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	b.ReportMetric(time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds(), "CPU-s")
	b.ReportMetric(float64(len(answers[0])), "answer-bytes")
	countsByAnswer := map[string]int{}
	for _, answer := range answers {
		countsByAnswer[fmt.Sprintf("%.3s", answer)]++
	}
	b.Logf("%v, such as %.200s", countsByAnswer, answers[0])
}

func openLimitsNode(b *testing.B) *callkernel.Node {
	entry := callkernel.Instance{Name: "booking-1", Service: "booking", Address: kerneltest.ReserveAddress(b)}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "booking", Instances: 1, Replicas: 1}}, entry)
	require.NoError(b, err)
	node, err := callkernel.OpenNode(b.Context(), callkernel.NodeConfig{
		Name: entry.Name, DataDirectory: b.TempDir(), Directory: directory, Insecure: true, Development: true, Logger: slog.New(slog.DiscardHandler),
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			loadManifest.Handle(k, func(_ context.Context, _ *callkernel.Run, request limitsManifest) (callkernel.CommitFunc[int], error) {
				time.Sleep(handlerDuration)
				return func(context.Context, *callkernel.Tx) (int, error) { return len(request.Wide), nil }, nil
			})
			return nil
		},
	})
	require.NoError(b, err)
	b.Cleanup(func() { _ = node.Shutdown(b.Context()) }) // The context has ended, so the node does not wait.
	_, err = loadManifest.Submit(b.Context(), node, "first", limitsManifest{})
	require.NoError(b, err)
	return node
}

var loadManifest = callkernel.NewMethod[limitsManifest, int]("booking", "load")

func prepareSubmit(b *testing.B, body string) limitsRequest {
	handler, err := callkernelhttp.NewHandler(openLimitsNode(b), callkernelhttp.Options{Tokens: []string{limitsToken}},
		callkernelhttp.ExposeMethod(loadManifest, nil))
	require.NoError(b, err)
	return preparePost(b, handler, "/calls/booking.load?wait=1m", body)
}

func prepareAdmin(b *testing.B, route, body string) limitsRequest {
	handler, err := admin.NewNodeHandler(openLimitsNode(b), admin.Options{Token: limitsToken})
	require.NoError(b, err)
	return preparePost(b, handler, "/api/v1/"+route, body)
}

func preparePost(b *testing.B, handler http.Handler, path, body string) limitsRequest {
	server := httptest.NewServer(handler)
	b.Cleanup(server.Close)
	return func(index int) string {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodPost, server.URL+path, strings.NewReader(body)) // The URL is valid.
		request.Header = http.Header{
			"Authorization": {"Bearer " + limitsToken}, "Content-Type": {"application/json"}, "Idempotency-Key": {fmt.Sprint(index)},
		}
		response, err := server.Client().Do(request)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		assert.NoError(b, err)
		return fmt.Sprint(response.StatusCode, " ", string(content))
	}
}

func prepareDirectory(b *testing.B, content string) limitsRequest {
	path := filepath.Join(b.TempDir(), "directory.yaml")
	require.NoError(b, os.WriteFile(path, []byte(content), 0o600))
	return func(int) string {
		_, err := callkernel.LoadDirectory(path)
		return fmt.Sprint(err)
	}
}

func prepareCron(expression string) limitsRequest {
	return func(int) string {
		_, err := schedule.ParseTicks(expression, nil)
		return fmt.Sprint(err)
	}
}

// frameSender sends its frame on the connection that it dials, and reports the end of that.
type frameSender struct {
	frame []byte
	ended chan error
}

func (s frameSender) HandleOpen(conn base.Conn)           { conn.Send(s.frame) }
func (frameSender) HandleFrame(base.Conn, []byte)         {}
func (s frameSender) HandleDialError(_ string, err error) { s.ended <- err }
func (s frameSender) HandleClose(_ base.Conn, err error)  { s.ended <- err }

func prepareFrame(b *testing.B, message wire.Message) limitsRequest {
	node, frame := kerneltest.NewCluster(b, "booking-1").Nodes[0], wire.AppendMessage(wire.AppendHeader(nil, wire.Header{}), message)
	node.Config.Logger = slog.New(slog.DiscardHandler)
	node.Start()
	return func(index int) string {
		network, err := transport.New(transport.Options{Instance: fmt.Sprint("web-", index)})
		if err != nil {
			return err.Error()
		}
		defer network.Close()
		sender := frameSender{frame: frame, ended: make(chan error, 1)}
		if err := network.Listen("127.0.0.1:0", sender); err != nil {
			return err.Error()
		}
		network.Dial("booking-1", node.Address)
		return fmt.Sprint(<-sender.ended)
	}
}
