package callkernelotel_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelotel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	bookMethod   = callkernel.NewMethod[string, string]("booking", "book")
	chargeMethod = callkernel.NewMethod[string, string]("payments", "charge")
)

func TestTraceSurvivesRestartAndReachesChildren(t *testing.T) {
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	cluster := kerneltest.NewCluster(t, "web-1", "booking-1", "payments-1")
	for _, node := range cluster.Nodes {
		node.Config.Interceptor = callkernelotel.NewInterceptor(callkernelotel.Options{TracerProvider: provider})
	}
	web, booking, payments := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	web.Register = func(k *callkernel.Kernel) {
		bookMethod.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, string]) error { return nil })
	}
	booking.Register = func(k *callkernel.Kernel) {
		bookMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			if run.Info().Attempt == 1 {
				<-ctx.Done()
			}
			_, err := chargeMethod.RunChild(ctx, run, "charge", request)
			return nil, err
		})
	}
	payments.Register = func(k *callkernel.Kernel) {
		chargeMethod.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) {
			return "", callkernel.Permanent(callkernel.NewError("declined", "the card has expired"))
		})
	}

	web.Start()
	ctx, root := provider.Tracer("test").Start(t.Context(), "request")
	var id callkernel.CallID
	require.NoError(t, web.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = bookMethod.Call(ctx, tx, "shipment")
		return err
	}))
	root.End()
	web.Stop()
	cluster.Start()
	web.WaitForState(id, callkernel.StateRunning)
	booking.Restart()
	web.WaitForState(id, callkernel.StateFailed)
	kerneltest.WaitUntil(t, "every span has ended", func() bool { return len(recorder.Ended()) == len(recorder.Started()) })

	var edges []string
	for _, span := range recorder.Ended() {
		assert.Equal(t, root.SpanContext().TraceID(), span.SpanContext().TraceID())
		for _, parent := range recorder.Ended() {
			if parent.SpanContext().SpanID() == span.Parent().SpanID() {
				edges = append(edges, parent.Name()+" > "+span.Name())
			}
		}
		if span.Name() == "payments.charge" {
			assert.Equal(t, codes.Error, span.Status().Code)
			assert.Contains(t, span.Attributes(), attribute.String("error.type", "declined"))
			assert.Contains(t, span.Attributes(), attribute.String("callkernel.caller", "booking-1"))
		}
	}
	assert.ElementsMatch(t, []string{
		"request > booking.book", "request > booking.book", "booking.book > payments.charge", "request > booking.book OnResult",
	}, edges)
}

func TestQueryContinuesTrace(t *testing.T) {
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	cluster := kerneltest.NewCluster(t, "web-1", "booking-1")
	for _, node := range cluster.Nodes {
		node.Config.Interceptor = callkernelotel.NewInterceptor(callkernelotel.Options{TracerProvider: provider})
	}
	getSpanID := callkernel.NewQuery[string, string]("booking", "get")
	cluster.Nodes[1].Register = func(k *callkernel.Kernel) {
		getSpanID.Handle(k, func(ctx context.Context, _ *callkernel.Tx, _ string) (string, error) {
			return trace.SpanContextFromContext(ctx).SpanID().String(), nil
		})
	}
	cluster.Start()

	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	defer cancel()
	ctx, root := provider.Tracer("test").Start(ctx, "request")
	spanID, err := getSpanID.Run(ctx, cluster.Nodes[0].Kernel, "key", "")
	require.NoError(t, err)
	require.NotEmpty(t, recorder.Ended())
	span := recorder.Ended()[len(recorder.Ended())-1]
	assert.Equal(t, spanID, span.SpanContext().SpanID().String())
	assert.Equal(t, root.SpanContext().SpanID(), span.Parent().SpanID())
	assert.Equal(t, "booking.get", span.Name())
	assert.Equal(t, trace.SpanKindServer, span.SpanKind())
	assert.Contains(t, span.Attributes(), attribute.String("callkernel.caller", "web"))
}
