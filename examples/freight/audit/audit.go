// Package audit compares the databases of an idle freight platform with each other and with what
// its customers were told.
package audit

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/payments"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// Querier is a *sql.DB or a *callkernel.Tx.
type Querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// Order is a booking that the platform has acknowledged to a customer.
type Order struct {
	Request booking.Request
	// IsCancelled is true if a cancel was acknowledged too.
	IsCancelled bool
	// Decision is what the officer answers if Request.NeedsCustoms.
	Decision booking.Decision
}

// effectQueries select, for each service, a booking and an amount per effect. An effect that undoes
// another has a negative amount.
var effectQueries = map[string]string{
	"trucks":   "SELECT booking, pallets FROM holds ORDER BY rowid",
	"payments": "SELECT booking, cents FROM deposits ORDER BY rowid",
	"docks":    "SELECT booking, 1 FROM slots",
	"provider": "SELECT booking, cents FROM charges WHERE cents UNION ALL SELECT booking, -cents FROM charges WHERE cents AND is_refunded",
}

type effectKey struct{ service, booking string }

// Snapshot is the content of all databases.
type Snapshot struct {
	Bookings map[string]booking.Booking
	effects  map[effectKey][]int64
	// freePallets has, for each truck, a value per instance that stores it.
	freePallets map[string][]int64
	heldPallets map[string]int64
	closings    []time.Time
}

// NewSnapshot returns an empty Snapshot.
func NewSnapshot() *Snapshot {
	return &Snapshot{map[string]booking.Booking{}, map[effectKey][]int64{}, map[string][]int64{}, map[string]int64{}, nil}
}

// ReadDatabase adds the database of one instance of service, or of "provider".
func (s *Snapshot) ReadDatabase(ctx context.Context, service string, database Querier) error {
	if service == "booking" {
		var decodeErr error
		err := scanPairs(ctx, database, "SELECT id, document FROM bookings", func(id string, document []byte) {
			var stored booking.Booking
			decodeErr = errors.Join(decodeErr, json.Unmarshal(document, &stored))
			s.Bookings[id] = stored
		})
		return errors.Join(err, decodeErr)
	}
	err := scanPairs(ctx, database, effectQueries[service], func(id string, amount int64) {
		s.effects[effectKey{service, id}] = append(s.effects[effectKey{service, id}], amount)
	})
	if service == "payments" {
		return errors.Join(err, scanPairs(ctx, database, "SELECT '', unix_seconds FROM closings", func(_ string, seconds int64) {
			s.closings = append(s.closings, time.Unix(seconds, 0))
		}))
	}
	if service != "trucks" {
		return err
	}
	return errors.Join(err,
		scanPairs(ctx, database, "SELECT truck, pallets FROM holds", func(truck string, pallets int64) { s.heldPallets[truck] += pallets }),
		scanPairs(ctx, database, "SELECT name, free_pallets FROM trucks", func(truck string, pallets int64) {
			s.freePallets[truck] = append(s.freePallets[truck], pallets)
		}))
}

func scanPairs[T any](ctx context.Context, database Querier, query string, visit func(key string, value T)) error {
	rows, err := database.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var key string
		var value T
		if err := rows.Scan(&key, &value); err != nil {
			return err
		}
		visit(key, value)
	}
	return rows.Err()
}

// ListViolations returns a sorted description of each inconsistency. orders must be complete.
func (s *Snapshot) ListViolations(orders []Order) (violations []string) {
	isOrdered := map[string]bool{}
	for _, order := range orders {
		isOrdered[order.Request.ID] = true
		stored := s.Bookings[order.Request.ID]
		if stored.Request != order.Request || !isExpectedStatus(order, stored.Status) {
			violations = append(violations, fmt.Sprintf("order %+v is stored as %+v with status %+v", order, stored.Request, stored.Status))
			continue
		}
		if stored.Confirmation != nil && stored.Confirmation.Officer != order.Decision.Officer {
			violations = append(violations, fmt.Sprintf("booking %s was approved by %q instead of %q",
				order.Request.ID, stored.Confirmation.Officer, order.Decision.Officer))
		}
		violations = append(violations, s.checkEffects(stored)...)
	}
	for key, amounts := range s.effects {
		if !isOrdered[key.booking] {
			violations = append(violations, fmt.Sprintf("unknown booking %s has the amounts %v at %s", key.booking, amounts, key.service))
		}
	}
	for truck, free := range s.freePallets {
		if held := s.heldPallets[truck]; len(free) != 1 || free[0] < 0 || free[0]+held != trucks.Capacity {
			violations = append(violations, fmt.Sprintf("truck %s has %v free and %d held pallets; its capacity is %d", truck, free, held, trucks.Capacity))
		}
	}
	slices.Sort(violations)
	return violations
}

func isExpectedStatus(order Order, status booking.Status) bool {
	hasDeclinedCard := order.Request.Card == provider.DeclinedCard
	isRefused := order.Request.NeedsCustoms && !order.Decision.IsApproved
	switch status.State {
	case booking.StateConfirmed:
		return !order.IsCancelled && !hasDeclinedCard && !isRefused
	case booking.StateCancelled:
		return order.IsCancelled
	case booking.StateFailed:
		return status.Error == callkernel.GetCode(trucks.ErrFull) || hasDeclinedCard && status.Error == callkernel.GetCode(payments.ErrDeclined) ||
			isRefused && status.Error == callkernel.GetCode(booking.ErrCustomsRefused)
	}
	return false
}

// checkEffects expects, at each service, one effect of a confirmed booking. Any other booking has
// none, or one that was undone once.
func (s *Snapshot) checkEffects(stored booking.Booking) (violations []string) {
	cents := stored.Request.Pallets * booking.DepositCentsPerPallet
	for service, amount := range map[string]int64{"trucks": stored.Request.Pallets, "payments": cents, "provider": cents, "docks": 1} {
		actual := s.effects[effectKey{service, stored.Request.ID}]
		isValid := len(actual) == 0 || slices.Equal(actual, []int64{amount, -amount})
		if stored.State == booking.StateConfirmed {
			isValid = slices.Equal(actual, []int64{amount})
		}
		if !isValid {
			violations = append(violations, fmt.Sprintf("%s booking %s has the amounts %v at %s", stored.State, stored.Request.ID, actual, service))
		}
	}
	return violations
}
