// Package payments charges and refunds deposits. It shows long handlers whose effect is at an
// outside system.
package payments

import (
	"context"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
)

// Schema creates the service's table, which has one row per charge and one with negative cents per
// refund.
const Schema = `CREATE TABLE IF NOT EXISTS deposits (booking TEXT NOT NULL, cents INTEGER NOT NULL, provider_key TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS closings (unix_seconds INTEGER NOT NULL)`

// Receipt identifies a charge.
type Receipt struct {
	Booking     string `json:"booking"`
	Cents       int64  `json:"cents"`
	ProviderKey string `json:"provider_key"`
}

// The methods of the service. Their routing key is the booking.
var (
	Charge = callkernel.NewMethod[provider.Payment, Receipt]("payments", "charge")
	Refund = callkernel.NewMethod[Receipt, Receipt]("payments", "refund")
)

// ErrDeclined is the error of a Charge that the provider refused.
var ErrDeclined = callkernel.NewError("card_declined", "the provider declined the card")

// ProviderRequestsPerSecond is what the provider allows for charges and refunds together, from all instances.
const ProviderRequestsPerSecond = 2000

type service struct{ provider provider.API }

// Register registers the service's handlers.
func Register(k *callkernel.Kernel, api provider.API) {
	s := service{api}
	options := []callkernel.HandlerOption{
		callkernel.WithAllowedCallers("booking"), callkernel.WithAttemptTimeout(10 * time.Second), callkernel.WithConcurrencyLimit(64),
		callkernel.WithSharedRateLimit("provider", ProviderRequestsPerSecond, time.Second),
	}
	Charge.Handle(k, s.chargeDeposit, options...)
	Charge.OnAbort(k, s.abortCharge)
	Refund.Handle(k, s.refundDeposit, options...)
}

// chargeDeposit can run several times for one call. Every attempt sends the same key, so the
// provider charges once.
func (s service) chargeDeposit(ctx context.Context, run *callkernel.Run, payment provider.Payment) (callkernel.CommitFunc[Receipt], error) {
	collect := s.requestCharge
	if payment.Card == provider.TransferCard {
		collect = s.collectTransfer
	}
	if err := collect(ctx, run, payment); err != nil {
		return nil, err
	}
	return insertDeposit(Receipt{Booking: payment.Booking, Cents: payment.Cents, ProviderKey: run.IdempotencyKey()}), nil
}

func (s service) requestCharge(ctx context.Context, run *callkernel.Run, payment provider.Payment) error {
	err := s.provider.Charge(ctx, run.IdempotencyKey(), payment)
	if errors.Is(err, provider.ErrDeclined) {
		return callkernel.Permanent(ErrDeclined)
	}
	return err
}

// abortCharge undoes a charge that may have reached the provider before its call was cancelled or
// failed. It voids the key instead of looking it up: after a failover, the previous node's attempt can still send it.
func (s service) abortCharge(ctx context.Context, run *callkernel.AbortedRun, _ provider.Payment) (callkernel.TxFunc, error) {
	return nil, s.provider.Refund(ctx, run.IdempotencyKey())
}

func (s service) refundDeposit(ctx context.Context, run *callkernel.Run, receipt Receipt) (callkernel.CommitFunc[Receipt], error) {
	// No cancel may stop a refund that can have reached the provider.
	if err := run.DisableCancel(ctx); err != nil {
		return nil, err
	}
	if err := s.provider.Refund(ctx, receipt.ProviderKey); err != nil {
		return nil, err
	}
	receipt.Cents = -receipt.Cents
	return insertDeposit(receipt), nil
}

func insertDeposit(receipt Receipt) callkernel.CommitFunc[Receipt] {
	return func(ctx context.Context, tx *callkernel.Tx) (Receipt, error) {
		_, err := tx.ExecContext(ctx, "INSERT INTO deposits VALUES (?, ?, ?)", receipt.Booking, receipt.Cents, receipt.ProviderKey)
		return receipt, err
	}
}
