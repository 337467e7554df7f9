package callkernelotel_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelotel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var propagator = propagation.NewCompositeTextMapPropagator(propagation.Baggage{}, propagation.TraceContext{})

// startTracedNode starts a node whose handler of chargeMethod runs work.
func startTracedNode(t *testing.T, work func(context.Context, *callkernel.Run, string) error) (*kerneltest.Node, *tracetest.SpanRecorder) {
	recorder, node := tracetest.NewSpanRecorder(), kerneltest.NewCluster(t, "payments-1").Nodes[0]
	node.Config.Interceptor = callkernelotel.NewInterceptor(callkernelotel.Options{
		TracerProvider: sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder)), Propagator: propagator,
	})
	node.Register = func(k *callkernel.Kernel) {
		chargeMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			return nil, work(ctx, run, request)
		})
	}
	node.Start()
	return node, recorder
}

func TestLargeBaggageFailsNoCallAndKeepsTrace(t *testing.T) {
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	contexts := make(chan context.Context, 1)
	node, _ := startTracedNode(t, func(ctx context.Context, _ *callkernel.Run, _ string) error {
		contexts <- ctx
		return nil
	})
	for valueBytes, expectedCount := range map[int]int{4000: 2, 4090: 0} {
		value := strings.Repeat("x", valueBytes)
		ctx := propagator.Extract(t.Context(), propagation.MapCarrier{
			"baggage": "a=" + value + ",b=" + value, "traceparent": "00-" + traceID + "-00f067aa0ba902b7-01",
		})
		require.Equal(t, 2, baggage.FromContext(ctx).Len())
		require.NoError(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := chargeMethod.Call(ctx, tx, "card")
			return err
		}))
		handlerCtx := <-contexts
		require.Equal(t, traceID, trace.SpanContextFromContext(handlerCtx).TraceID().String())
		require.Equal(t, expectedCount, baggage.FromContext(handlerCtx).Len())
	}
}

func TestCleanShutdownMarksNoSpanAsError(t *testing.T) {
	node, recorder := startTracedNode(t, func(ctx context.Context, run *callkernel.Run, request string) error {
		if request == "sleep" {
			return run.Sleep(ctx, "hold", time.Hour)
		}
		<-ctx.Done()
		return ctx.Err()
	})
	for _, request := range []string{"sleep", "block"} {
		node.WaitForState(kerneltest.Call(node, chargeMethod, request), callkernel.StateRunning)
	}
	node.Stop()
	kerneltest.WaitUntil(t, "both spans have ended", func() bool { return len(recorder.Ended()) == 2 })
	for _, span := range recorder.Ended() {
		require.Equal(t, sdktrace.Status{Code: codes.Unset}, span.Status())
	}
}
