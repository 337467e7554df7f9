package payments

import (
	"context"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
)

// WebhookPath precedes the token in the URL of the provider's webhook.
const WebhookPath = "/callbacks/settlement/"

const settlementTimeout = 72 * time.Hour

var (
	settlement = callkernel.NewCallback[provider.Settlement]("settlement")
	// ErrNotSettled is the error of a Charge whose transfer was not paid in time.
	ErrNotSettled = callkernel.NewError("not_settled", "the transfer was not paid")
)

// NewWebhookHandler returns the handler of the provider's webhooks. Any node of the service can take any of them.
func NewWebhookHandler(node *callkernel.Node) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(WebhookPath, callkernelhttp.NewCallbackHandler(node, settlement))
	return mux
}

// collectTransfer gives the provider a token as the reference of the payment, and waits on disk for the webhook with that token.
// After a timeout the webhook gets callback_closed, and abortCharge returns any money.
func (s service) collectTransfer(ctx context.Context, run *callkernel.Run, payment provider.Payment) error {
	pending, err := settlement.Create(ctx, run, "reference")
	if err != nil {
		return err
	}
	payment.Reference = pending.Token()
	if _, err := callkernel.Do(ctx, run, "request", func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.requestCharge(ctx, run, payment)
	}); err != nil {
		return err
	}
	var settled provider.Settlement
	if _, err = run.Select(ctx, "settlement", pending.Receive(&settled), callkernel.After(settlementTimeout)); err == nil && !settled.IsPaid {
		return callkernel.Permanent(ErrNotSettled)
	}
	return err
}
