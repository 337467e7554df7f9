package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

type truckBooking struct{ Key int }

// extendedBooking is truckBooking after a change of the type, so that the same value has other bytes.
type extendedBooking struct {
	Note string
	Key  int
}

// bookTruck stores the Key of its request, which is also its idempotency key, without a unique constraint.
var (
	bookTruck         = callkernel.NewMethod[truckBooking, int]("trucks", "book")
	bookTruckExtended = callkernel.NewMethod[extendedBooking, int]("trucks", "book")
)

// countBookings returns how often the instance has stored its request.
var countBookings = callkernel.NewQuery[int, int]("trucks", "count")

// submissionLog holds what clients behind a load balancer have been told.
type submissionLog struct {
	ids       map[int]callkernel.CallID
	revisions map[callkernel.CallID]uint64
	// activeCount counts the clients that have not returned.
	activeCount int
}

// setUpSubmissions also migrates to schemaVersion, which only a Setup that changes the database stores before Start.
func setUpSubmissions(ctx context.Context, kernel *callkernel.Kernel, schemaVersion int) error {
	if kernel.Instance().Service == "trucks" {
		bookTruck.HandleTx(kernel, func(ctx context.Context, tx *callkernel.Tx, request truckBooking) (int, error) {
			info, _ := callkernel.GetCallInfo(ctx)
			_, err := tx.ExecContext(ctx, `INSERT INTO bookings VALUES (?, ?)`, request.Key, info.CallID)
			return request.Key, err
		})
		countBookings.Handle(kernel, func(ctx context.Context, tx *callkernel.Tx, key int) (count int, err error) {
			return count, tx.QueryRowContext(ctx, `SELECT count(*) FROM bookings WHERE key = ?`, key).Scan(&count)
		})
	}
	return kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS bookings (key INTEGER, call_id TEXT)`)
		if err == nil && schemaVersion > 0 {
			_, err = tx.ExecContext(ctx, fmt.Sprintf(`CREATE TABLE IF NOT EXISTS migration_%d (id INTEGER)`, schemaVersion))
		}
		return err
	})
}

func readBookings(ctx context.Context, tx *callkernel.Tx, bookings map[int][]callkernel.CallID) error {
	rows, err := tx.QueryContext(ctx, `SELECT key, call_id FROM bookings`)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var key int
		var id callkernel.CallID
		if err := rows.Scan(&key, &id); err != nil {
			return err
		}
		bookings[key] = append(bookings[key], id)
	}
	return rows.Err()
}

// scheduleSubmissions sends each of keyCount requests to three random nodes, at random times.
func (f *fleet) scheduleSubmissions(keyCount int, duration time.Duration) {
	for key := range keyCount {
		start := f.drawOffset(duration)
		for range 3 {
			f.scheduleAction(start+world.DrawLogUniform(f.Random(), time.Microsecond, duration/2), func() error {
				if process := world.DrawElement(f.Random(), f.machines...).Process; process != nil && process.Node != nil {
					f.submissions.activeCount++
					process.Go(func() {
						err := f.submitBooking(process.Context(), process.Node, key)
						if f.submissions.activeCount--; process.IsAlive() && process.Node.Err() == nil {
							f.Fail(err)
						}
					})
				}
				return nil
			})
		}
	}
}

func (f *fleet) submitBooking(ctx context.Context, node *callkernel.Node, key int) error {
	log := &f.submissions
	routing := callkernel.WithAnyInstance()
	if f.services[0].Keyed {
		routing = callkernel.WithRoutingKey(strconv.Itoa(key))
	}
	if key%4 == 1 { // The Submit that follows must find this call.
		if response, err := bookTruck.SubmitAndWait(ctx, node, strconv.Itoa(key), truckBooking{key}, routing); err != nil {
			return ignoreRefusal(fmt.Errorf("submit and wait for %d: %w", key, err))
		} else if response != key {
			return fmt.Errorf("the call for key %d returned %d", key, response)
		}
	}
	id, err := bookTruck.Submit(ctx, node, strconv.Itoa(key), truckBooking{key}, routing)
	if err != nil {
		return ignoreRefusal(fmt.Errorf("submit %d: %w", key, err))
	}
	if earlier, wasSubmitted := log.ids[key]; wasSubmitted && earlier != id {
		return fmt.Errorf("idempotency key %d made the calls %s and %s", key, earlier, id)
	} else if wasSubmitted {
		f.Counters["resubmitted_at_node"]++
	}
	log.ids[key] = id
	minRevision := log.revisions[id]
	for status, err := range node.WatchStatus(ctx, id) {
		if err != nil {
			return ignoreRefusal(fmt.Errorf("watch %s: %w", id, err))
		}
		if status.Revision < minRevision {
			return fmt.Errorf("G4: call %s has revision %d after %d", id, status.Revision, minRevision)
		}
		log.revisions[id] = max(log.revisions[id], status.Revision)
		minRevision = status.Revision
	}
	if response, err := bookTruck.WaitAt(ctx, node, id); err != nil {
		return ignoreRefusal(fmt.Errorf("wait for %s: %w", id, err))
	} else if response != key {
		return fmt.Errorf("call %s for key %d returned %d", id, key, response)
	}
	if err := checkResubmissions(ctx, node, key, id, routing); err != nil {
		return ignoreRefusal(err)
	}
	if process := f.caller.Process; f.services[0].Keyed && process != nil && process.Node != nil {
		process.Go(func() {
			if err := f.queryBooking(process, key); process.IsAlive() && process.Node.Err() == nil {
				f.Fail(err)
			}
		})
	}
	return nil
}

// checkResubmissions requires that the key of the finished call id accepts its value under another type, and no other value.
func checkResubmissions(ctx context.Context, node *callkernel.Node, key int, id callkernel.CallID, routing callkernel.CallOption) error {
	repeatedID, err := bookTruckExtended.Submit(ctx, node, strconv.Itoa(key), extendedBooking{Key: key}, routing)
	if err != nil {
		return fmt.Errorf("submit %d with another type: %w", key, err)
	} else if repeatedID != id {
		return fmt.Errorf("idempotency key %d made the calls %s and %s", key, id, repeatedID)
	}
	_, err = bookTruckExtended.Submit(ctx, node, strconv.Itoa(key), extendedBooking{Key: key, Note: "other"}, routing)
	if !errors.Is(err, callkernel.ErrIdempotencyConflict) {
		return errors.Join(fmt.Errorf("another request with idempotency key %d got no conflict", key), err)
	}
	return nil
}

// queryBooking requires that another service sees a booking whose call is done, or gets no answer by its timeout.
func (f *fleet) queryBooking(process *cluster.Process, key int) error {
	count, err := countBookings.RunAt(process.Context(), process.Node, strconv.Itoa(key), key)
	switch {
	case errors.Is(err, context.DeadlineExceeded) && (f.hasOverlappingFaults || len(f.unrecoveredInstances) > 0):
		return nil
	case err != nil:
		return ignoreRefusal(fmt.Errorf("query %d: %w", key, err))
	case count != 1:
		return fmt.Errorf("a query found %d bookings of key %d, whose call is done", count, key)
	}
	f.Counters["query_answered"]++
	return nil
}

// ignoreRefusal returns nil for the errors that the fleet's faults and limits explain.
func ignoreRefusal(err error) error {
	for _, expected := range []error{callkernel.ErrDiskFull, callkernel.ErrExpired, callkernel.ErrBacklogFull, callkernel.ErrStopped} {
		if errors.Is(err, expected) {
			return nil
		}
	}
	return err
}

// checkBookings requires one booking for each accepted key and at most one for any other, and returns their calls.
func (l *submissionLog) checkBookings(bookings map[int][]callkernel.CallID) (isSubmission map[callkernel.CallID]bool, err error) {
	isSubmission = map[callkernel.CallID]bool{}
	for _, key := range slices.Sorted(maps.Keys(bookings)) {
		if len(bookings[key]) > 1 {
			return nil, fmt.Errorf("key %d has the bookings %v", key, bookings[key])
		}
		isSubmission[bookings[key][0]] = true
	}
	for _, key := range slices.Sorted(maps.Keys(l.ids)) {
		if !isSubmission[l.ids[key]] {
			return nil, fmt.Errorf("call %s of key %d has no booking", l.ids[key], key)
		}
	}
	return isSubmission, nil
}
