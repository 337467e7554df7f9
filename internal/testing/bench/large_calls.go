package bench

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/loadgen"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	// largePaddingBytes leaves 1 KiB of the default MaxPayloadBytes for the other fields.
	largePaddingBytes = 4<<20 - 1<<10
	// paddingOffsetCount is the number of different paddings of one length.
	paddingOffsetCount = 1 << 20
	// largeStream separates the random values of the large calls from those of the small ones.
	largeStream = 1 << 32
)

// largeLoad is an open loop with Poisson arrivals, whose requests and responses carry padding.
type largeLoad struct {
	CallsPerSecond                            float64
	RequestPaddingBytes, ResponsePaddingBytes int
}

// newLargeBenchmark returns one caller and one callee with 300 small calls and two large calls a second.
func newLargeBenchmark(large largeLoad) benchmark {
	large.CallsPerSecond = 2
	return benchmark{
		instanceCount: 2, serviceWeights: []int{1, 1}, hasOneCaller: true, warmup: 4 * time.Second,
		load: load{CallsPerSecond: 300 / rateFactors[0], Large: large},
	}
}

type largeRequest struct {
	Request              request `json:"request"`
	Padding              string  `json:"padding"`
	ResponsePaddingBytes int     `json:"response_padding_bytes"`
}

type largeResponse struct {
	Response response `json:"response"`
	Padding  string   `json:"padding"`
}

func newLargeMethod(service string) *callkernel.Method[largeRequest, largeResponse] {
	return callkernel.NewMethod[largeRequest, largeResponse](service, "apply_large")
}

// getPaddingText returns the same text in every process. Replication cannot compress it.
var getPaddingText = sync.OnceValue(func() string {
	data := make([]byte, base64.StdEncoding.DecodedLen(largePaddingBytes+paddingOffsetCount))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return base64.StdEncoding.EncodeToString(data)
})

// getPadding differs between tokens, so that a reused page does not already hold it.
func getPadding(token uint64, length int) string {
	return getPaddingText()[token%paddingOffsetCount:][:length]
}

func applyLargeEffect(ctx context.Context, tx *callkernel.Tx, received largeRequest) (largeResponse, error) {
	token := received.Request.Token
	if !strings.HasPrefix(getPadding(token, largePaddingBytes), received.Padding) {
		return largeResponse{}, fmt.Errorf("the request with token %d has wrong padding", token)
	}
	result, err := applyEffect(ctx, tx, received.Request)
	return largeResponse{Response: result, Padding: getPadding(token, received.ResponsePaddingBytes)}, err
}

func (a *application) executeLargeCall(ctx context.Context, call plannedCall, large largeLoad) error {
	method := newLargeMethod(call.service)
	sent := largeRequest{
		Request: request{Token: call.token, Payload: call.payload}, Padding: getPadding(call.token, large.RequestPaddingBytes),
		ResponsePaddingBytes: large.ResponsePaddingBytes,
	}
	return a.executeAndRecord(ctx, call, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return method.Call(ctx, tx, sent, callkernel.WithRoutingKey(call.routingKey))
	}, func(id callkernel.CallID) (response, error) {
		received, err := method.WaitAt(ctx, a.node, id)
		if err == nil && received.Padding != getPadding(call.token, large.ResponsePaddingBytes) {
			err = fmt.Errorf("the response of call %s has wrong padding", id)
		}
		return received.Response, err
	})
}

func (r *loadRunner) runLargeCalls(ctx context.Context, kernel *application, start time.Time) error {
	schedule := workload.Schedule{{Duration: r.windowEnd.Sub(start), Rate: r.load.Large.CallsPerSecond}}
	loop := loadgen.OpenLoop{Schedule: schedule, Seed: r.load.Seed + largeStream, Share: 1, Start: start}
	return r.runOpenLoop(ctx, loop, r.newPlanner(largeStream), func(ctx context.Context, call plannedCall, scheduledAt time.Time) error {
		if err := kernel.executeLargeCall(ctx, call, r.load.Large); err != nil {
			return err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.endedCount++; r.isInWindow(scheduledAt) {
			r.largeLatency.Record(time.Since(scheduledAt))
		}
		return nil
	})
}
