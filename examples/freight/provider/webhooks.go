package provider

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"
)

// SettlementDelay is how long a transfer takes, and the interval at which its webhook is repeated.
const SettlementDelay = time.Second

// Settlement is the body of a webhook.
type Settlement struct {
	IsPaid bool `json:"paid"`
}

// SendWebhooks posts the settlement of each transfer to url followed by its reference, until ctx ends. Like a real provider, it repeats
// a webhook until it has a final answer, so the receiver can get one several times.
func (l Ledger) SendWebhooks(ctx context.Context, url string) {
	for ticks := time.Tick(SettlementDelay); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var references string
		_ = l.QueryRow("SELECT coalesce(group_concat(reference, ' '), '') FROM transfers WHERE NOT is_reported").Scan(&references) // The next tick retries.
		for reference := range strings.FieldsSeq(references) {
			if postSettlement(ctx, url+reference) == nil {
				_, _ = l.Exec("UPDATE transfers SET is_reported = TRUE WHERE reference = ?", reference) // Otherwise it is repeated.
			}
		}
	}
}

func postSettlement(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"paid": true}`))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError {
		return errors.New(response.Status)
	}
	return nil
}
