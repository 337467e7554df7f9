// Package booking takes customers' bookings and coordinates the other services. It shows child
// calls, compensation, and calls, signals and cancels that commit together with a business row.
package booking

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/docks"
	"github.com/gulmarfreight/callkernel/examples/freight/payments"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// DepositCentsPerPallet sets the amount that a booking is charged.
const DepositCentsPerPallet = 2500

// The stages of an open booking.
const (
	StageTruck   = "holding truck space"
	StageDeposit = "charging deposit"
	StageCustoms = "waiting for customs"
	StageDock    = "waiting for dock"
)

// Confirmation lists what a booking has obtained.
type Confirmation struct {
	Space   trucks.Space     `json:"space"`
	Receipt payments.Receipt `json:"receipt"`
	Slot    docks.Slot       `json:"slot"`
	// Officer has approved a booking that needs customs.
	Officer string `json:"officer,omitzero"`
}

// book can run on any instance: it touches no row, and its result hook runs at the caller, which has the booking.
var book = callkernel.NewMethod[Request, Confirmation]("booking", "book", callkernel.WithOptionalRoutingKey())

// Register registers the service's handlers and hooks.
func Register(k *callkernel.Kernel) {
	onlyBooking := callkernel.WithAllowedCallers("booking")
	Create.HandleTx(k, createBooking, onlyBooking)
	Get.Handle(k, getBooking, onlyBooking)
	Cancel.HandleTx(k, cancelBooking, onlyBooking)
	Decide.HandleTx(k, decideBooking, onlyBooking)
	book.Handle(k, runBooking)
	book.OnResult(k, finishBooking)
	compensateWith(k, trucks.Hold, releaseSpace)
	compensateWith(k, payments.Charge, refundDeposit)
	compensateWith(k, docks.Reserve, releaseSlot)
}

// runBooking only returns its errors. After a restart, the kernel gives it the children that it has
// already called. After a cancel or a failure, the kernel cancels the open children and compensates
// those that are done. Only a Permanent error of a child is such a failure; during an outage the booking waits.
func runBooking(ctx context.Context, run *callkernel.Run, request Request) (callkernel.CommitFunc[Confirmation], error) {
	if err := run.ReportProgress(ctx, StageTruck); err != nil {
		return nil, err
	}
	space, err := trucks.Hold.RunChild(ctx, run, "hold",
		trucks.Space{Booking: request.ID, Truck: request.Truck, Pallets: request.Pallets},
		callkernel.WithRoutingKey(request.Truck))
	if err != nil {
		return nil, err
	}

	if err := run.ReportProgress(ctx, StageDeposit); err != nil {
		return nil, err
	}
	receipt, err := payments.Charge.RunChild(ctx, run, "deposit",
		provider.Payment{Booking: request.ID, Card: request.Card, Cents: request.Pallets * DepositCentsPerPallet},
		callkernel.WithRoutingKey(request.ID))
	if err != nil {
		return nil, err
	}

	var officer string
	if request.NeedsCustoms {
		if officer, err = waitForCustoms(ctx, run); err != nil {
			return nil, err
		}
	}

	if err := run.ReportProgress(ctx, StageDock); err != nil {
		return nil, err
	}
	slot, err := docks.Reserve.RunChild(ctx, run, "slot",
		docks.Request{Booking: request.ID, Dock: request.Dock, ApprovalDelay: request.GetApprovalDelay()},
		callkernel.WithRoutingKey(request.Dock))
	if err != nil {
		return nil, err
	}

	return func(context.Context, *callkernel.Tx) (Confirmation, error) {
		return Confirmation{space, receipt, slot, officer}, nil
	}, nil
}

func compensateWith[Req, Resp any](k *callkernel.Kernel, m *callkernel.Method[Req, Resp], undo func(context.Context, *callkernel.Tx, Resp) error) {
	m.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child callkernel.Result[Req, Resp]) error {
		return undo(ctx, tx, child.Response)
	})
}

func releaseSpace(ctx context.Context, tx *callkernel.Tx, space trucks.Space) error {
	_, err := trucks.Release.Call(ctx, tx, space, callkernel.WithRoutingKey(space.Truck))
	return err
}

func refundDeposit(ctx context.Context, tx *callkernel.Tx, receipt payments.Receipt) error {
	_, err := payments.Refund.Call(ctx, tx, receipt, callkernel.WithRoutingKey(receipt.Booking))
	return err
}

func releaseSlot(ctx context.Context, tx *callkernel.Tx, slot docks.Slot) error {
	_, err := docks.Release.Call(ctx, tx, slot, callkernel.WithRoutingKey(slot.Dock))
	return err
}
