package callkernelhttp

import (
	"context"
	"strings"
	"testing"
)

func TestSecondDecodingOfBodyWaitsForNoBudget(t *testing.T) {
	const elementCount = 100_000
	limiter := newBodyLimiter(4 << 20)
	body := &requestBody{limiter: limiter, text: []byte("[" + strings.Repeat("1,", elementCount-1) + "1]")}
	if _, err := decodeBody[[]int64](t.Context(), body); err != nil || body.valueShare == 0 {
		t.Fatalf("the first decoding holds %d bytes, with error %v; expected a share of the budget", body.valueShare, err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // Each acquisition fails with it.
	if copied, err := decodeBody[[]int64](ended, body); err != nil || len(copied) != elementCount {
		t.Fatalf("the second decoding has %d elements, with error %v; expected %d", len(copied), err, elementCount)
	}
	if body.release(); !limiter.valueBudget.TryAcquire(valueBudgetValues * limiter.maxValueBytes) {
		t.Error("the released body still holds a part of the budget")
	}
}
