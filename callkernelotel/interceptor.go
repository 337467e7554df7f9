// Package callkernelotel traces calls with OpenTelemetry.
//
// The trace context of [callkernel.Method.Call] is stored in the call's metadata, in the same
// transaction. Each execution of a handler or hook is a span below it, also after a restart of
// either side, and the calls that it makes continue the trace. So does the handler of a query.
//
// An attempt is a consumer span with the name of its method, a query a server span, and a hook an internal span such as
// "payments.charge OnResult". Call has no span, because its transaction can still roll back.
//
// Spans have the attributes callkernel.call_id, .method, .function, .caller and .attempt, and error.type with the code of an error.
// An attempt that ends for a shutdown, a move or a long wait is no error, and has callkernel.interrupted. Baggage that would take a call's
// metadata past 8 KiB is dropped with a warning.
package callkernelotel

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/gulmarfreight/callkernel"
)

const scopeName = "github.com/gulmarfreight/callkernel/callkernelotel"

// Options configures [NewInterceptor]. The zero value is valid.
type Options struct {
	// TracerProvider creates the spans. Default: otel.GetTracerProvider().
	TracerProvider trace.TracerProvider
	// Propagator encodes the context that is stored with each call. Default: W3C Trace Context. The
	// global propagator is not the default, because it propagates nothing until it is set.
	Propagator propagation.TextMapPropagator
}

type interceptor struct {
	tracer     trace.Tracer
	propagator propagation.TextMapPropagator
}

// NewInterceptor returns a value for Config.Interceptor. Set it on callers and callees.
func NewInterceptor(options Options) callkernel.Interceptor {
	if options.TracerProvider == nil {
		options.TracerProvider = otel.GetTracerProvider()
	}
	if options.Propagator == nil {
		options.Propagator = propagation.TraceContext{}
	}
	return &interceptor{tracer: options.TracerProvider.Tracer(scopeName), propagator: options.Propagator}
}

// InterceptCall starts no span: the transaction can still roll back or run again, and an exported
// span would describe a call that does not exist.
func (i *interceptor) InterceptCall(ctx context.Context, _ string, setMetadata func(key, value string)) {
	carrier := propagation.MapCarrier{}
	i.propagator.Inject(ctx, carrier)
	// The kernel drops what exceeds the limit of the metadata, so the small traceparent must precede a large baggage.
	keys := slices.Sorted(maps.Keys(carrier))
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(len(carrier[a]), len(carrier[b])) })
	for _, key := range keys {
		setMetadata(key, carrier[key])
	}
}

func (i *interceptor) InterceptExecution(ctx context.Context, info callkernel.CallInfo) (context.Context, func(error)) {
	name, kind := info.Method+" "+info.Function, trace.SpanKindInternal
	attributes := []attribute.KeyValue{
		attribute.String("callkernel.method", info.Method),
		attribute.String("callkernel.function", info.Function),
		attribute.String("callkernel.caller", info.Caller),
	}
	if info.Function == "Query" {
		name, kind = info.Method, trace.SpanKindServer
	} else {
		attributes = append(attributes, attribute.Stringer("callkernel.call_id", info.CallID), attribute.Int("callkernel.attempt", info.Attempt))
	}
	if strings.HasPrefix(info.Function, "Handle") {
		name, kind = info.Method, trace.SpanKindConsumer
	}
	ctx = i.propagator.Extract(ctx, propagation.MapCarrier(info.Metadata))
	ctx, span := i.tracer.Start(ctx, name, trace.WithSpanKind(kind), trace.WithAttributes(attributes...))
	return ctx, func(err error) {
		switch {
		case errors.Is(err, callkernel.ErrStopped), errors.Is(err, callkernel.ErrMoved), errors.Is(err, callkernel.ErrAttemptEnded):
			// Nothing has failed: after a shutdown, a move or a long wait, a later attempt continues the run.
			span.SetAttributes(attribute.Bool("callkernel.interrupted", true))
		case err != nil:
			span.SetAttributes(attribute.String("error.type", string(cmp.Or(callkernel.GetCode(err), callkernel.CodeHandlerFailed))))
			span.SetStatus(codes.Error, err.Error())
		}
		span.End()
	}
}
