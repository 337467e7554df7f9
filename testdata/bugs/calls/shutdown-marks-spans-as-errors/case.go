package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/callkernelotel"
)

var (
	book     = callkernel.NewMethod[string, string]("booking", "book")
	approval = callkernel.NewSignal[string]("approval")
)

// statusExporter writes the status of each span to the node's log.
type statusExporter struct{}

func (statusExporter) ExportSpans(_ context.Context, spans []sdktrace.ReadOnlySpan) error {
	for _, span := range spans {
		fmt.Fprintf(os.Stderr, "span status: %v %s\n", span.Status().Code, span.Status().Description)
	}
	return nil
}

func (statusExporter) Shutdown(context.Context) error { return nil }

// handleBook stays in memory for the request "deadline", since its context then has one.
func handleBook(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	if request == "deadline" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Hour)
		defer cancel()
	}
	if err := run.ReportProgress(ctx, "started"); err != nil {
		return nil, err
	}
	_, err := approval.Wait(ctx, run, "approval")
	return nil, err
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) { book.Handle(k, handleBook) },
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethod(book, nil)},
		configureNode: func(config *callkernel.NodeConfig) {
			provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(statusExporter{}))
			config.Interceptor = callkernelotel.NewInterceptor(callkernelotel.Options{TracerProvider: provider})
		},
		operations: map[string]operation{"shut_down": func(context.Context, url.Values) (any, error) {
			go func() { exitOnError(shutDownWithin(time.Minute, node.ShutdownForRestart)) }()
			return nil, nil
		}},
	}
}
