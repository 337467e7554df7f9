// Package trucks holds and releases space on trucks. It shows short handlers, and queries that
// sqlc generates, on a callkernel.Tx.
package trucks

//go:generate go run github.com/sqlc-dev/sqlc/cmd/sqlc@v1.31.1 generate

import (
	"context"
	_ "embed"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks/truckdb"
)

// Capacity is the number of pallets that fit on each truck.
const Capacity = 33

// Schema creates the service's tables.
//
//go:embed schema.sql
var Schema string

// Space is the part of a truck that one booking occupies.
type Space struct {
	Booking string `json:"booking"`
	Truck   string `json:"truck"`
	Pallets int64  `json:"pallets"`
}

// The methods of the service. Their routing key is Space.Truck.
var (
	Hold    = callkernel.NewMethod[Space, Space]("trucks", "hold")
	Release = callkernel.NewMethod[Space, struct{}]("trucks", "release")
)

// ErrFull is the error of a Hold that exceeds the truck's free space.
var ErrFull = callkernel.NewError("truck_full", "the truck has fewer free pallets than requested")

// Register registers the service's handlers.
func Register(k *callkernel.Kernel) {
	Hold.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, space Space) (Space, error) {
		return space, occupySpace(ctx, truckdb.New(tx), space)
	})
	Release.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, space Space) (struct{}, error) {
		space.Pallets = -space.Pallets
		return struct{}{}, occupySpace(ctx, truckdb.New(tx), space)
	})
}

// occupySpace is not idempotent, and need not be: the kernel commits it once per call, and discards
// its writes if it returns an error.
func occupySpace(ctx context.Context, queries *truckdb.Queries, space Space) error {
	if err := queries.AddTruck(ctx, truckdb.AddTruckParams{Name: space.Truck, FreePallets: Capacity}); err != nil {
		return err
	}
	freePallets, err := queries.SubtractPallets(ctx, truckdb.SubtractPalletsParams{Name: space.Truck, Pallets: space.Pallets})
	if err != nil {
		return err
	}
	if freePallets < 0 {
		return callkernel.Permanent(ErrFull)
	}
	return queries.InsertHold(ctx, truckdb.InsertHoldParams(space))
}
