package audit_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/examples/freight/audit"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/docks"
	"github.com/gulmarfreight/callkernel/examples/freight/payments"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// consistentRows are the effects of the confirmed booking a and the cancelled booking b.
const consistentRows = `
	INSERT INTO trucks VALUES ('T', 31);
	INSERT INTO holds VALUES ('a', 'T', 2), ('b', 'T', 2), ('b', 'T', -2);
	INSERT INTO deposits VALUES ('a', 5000, 'key-a'), ('b', 5000, 'key-b'), ('b', -5000, 'key-b');
	INSERT INTO charges VALUES ('key-a', 'a', 5000, FALSE), ('key-b', 'b', 5000, TRUE), ('blocked', NULL, NULL, TRUE);
	INSERT INTO closings VALUES (60), (120), (180);
	INSERT INTO slots VALUES (1, 'D', 'a')`

func listViolationsAfter(t *testing.T, mutation string) []string {
	database, err := provider.OpenLedger(":memory:")
	require.NoError(t, err)
	defer database.Close()
	execScript := func(script string, args ...any) {
		_, err := database.Exec(script, args...)
		require.NoError(t, err)
	}
	execScript(strings.Join([]string{booking.Schema, trucks.Schema, payments.Schema, docks.Schema, consistentRows}, ";"))
	var orders []audit.Order
	for id, state := range map[string]booking.State{"a": booking.StateConfirmed, "b": booking.StateCancelled} {
		request := booking.Request{ID: id, Truck: "T", Pallets: 2}
		orders = append(orders, audit.Order{Request: request, IsCancelled: state == booking.StateCancelled})
		document, err := json.Marshal(booking.Booking{Status: booking.Status{State: state}, Request: request})
		require.NoError(t, err)
		execScript("INSERT INTO bookings VALUES (?, ?)", id, string(document))
	}
	execScript(mutation)

	snapshot := audit.NewSnapshot()
	for _, service := range []string{"booking", "trucks", "payments", "docks", "provider"} {
		require.NoError(t, snapshot.ReadDatabase(t.Context(), service, database))
	}
	return append(snapshot.ListViolations(orders), snapshot.ListClosingViolations(time.Minute, time.Unix(30, 0), time.Unix(200, 0))...)
}

func TestEachInconsistencyIsReported(t *testing.T) {
	require.Empty(t, listViolationsAfter(t, "SELECT 1"))
	for _, testCase := range []struct{ mutation, expected string }{
		{"INSERT INTO charges VALUES ('second', 'a', 5000, FALSE)", "confirmed booking a has the amounts [5000 5000] at provider"},
		{"UPDATE charges SET is_refunded = FALSE", "cancelled booking b has the amounts [5000] at provider"},
		{"INSERT INTO deposits VALUES ('b', -5000, 'key-b')", "cancelled booking b has the amounts [5000 -5000 -5000] at payments"},
		{"DELETE FROM holds WHERE pallets < 0; UPDATE trucks SET free_pallets = 29", "cancelled booking b has the amounts [2] at trucks"},
		{"DELETE FROM slots", "confirmed booking a has the amounts [] at docks"},
		{"INSERT INTO slots VALUES (2, 'D', 'c')", "unknown booking c"},
		{"UPDATE trucks SET free_pallets = 33", "truck T has [33] free and 2 held pallets"},
		{"DELETE FROM bookings WHERE id = 'a'", "order {Request:{ID:a"},
		{"UPDATE bookings SET document = replace(document, 'cancelled', 'confirmed')", "order {Request:{ID:b"},
		{"UPDATE bookings SET document = replace(document, 'cancelled', 'failed')", "State:failed"},
		{`UPDATE bookings SET document = json_set(document, '$.confirmation.officer', 'kim') WHERE id = 'a'`, `approved by "kim" instead of ""`},
		{"INSERT INTO closings VALUES (120)", "00:02:00 has 2 closings"},
		{"INSERT INTO closings VALUES (300)", "00:04:00 has 0 closings"},
		{"DELETE FROM closings WHERE unix_seconds = 180", "00:03:00 has 0 closings"},
		{"UPDATE bookings SET document = replace(document, 'confirmed', 'open')", "State:open"},
	} {
		violations := listViolationsAfter(t, testCase.mutation)
		require.Len(t, violations, 1, testCase.mutation)
		require.Contains(t, violations[0], testCase.expected)
	}
}
