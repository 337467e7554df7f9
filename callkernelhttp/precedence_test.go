package callkernelhttp_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

var describePrecedence = callkernel.NewMethod[order, string]("booking", "precedence", callkernel.WithOptionalRoutingKey())

func TestSubmissionCarriesPriorityAndFairnessKey(t *testing.T) {
	t.Parallel()
	d := startDeploymentWith(t, 3, func(ctx context.Context, k *callkernel.Kernel) error {
		describePrecedence.HandleTx(k, func(ctx context.Context, _ *callkernel.Tx, _ order) (string, error) {
			info, _ := callkernel.GetCallInfo(ctx)
			return fmt.Sprint(info.Priority, " ", info.FairnessKey), nil
		})
		return setUpBooking(ctx, k)
	}).serve(callkernelhttp.Options{Tokens: []string{token}}, callkernelhttp.ExposeMethod(describePrecedence, nil))
	const path = "/calls/booking.precedence?wait=1m&"
	for index := range 6 { // Some of these are forwarded to another node.
		assert.Contains(t, d.sendRequest(http.StatusOK, "POST", path+"priority=+7&fairness_key=a%20b", fmt.Sprint(index), `{}`), `"response":"7 a b"`)
	}
	for _, query := range []string{"priority=high", "priority=101", "priority=1&priority=2", "fairness_key="} {
		assert.Contains(t, d.sendRequest(http.StatusBadRequest, "POST", path+query, "refused", `{}`), "parameter ")
	}
}
