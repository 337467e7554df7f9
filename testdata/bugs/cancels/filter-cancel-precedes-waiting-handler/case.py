"""Bookings wait in SubmitAndWait for a charge that does not finish. The operator cancels both methods with one filter.
The control uses one filter for the bookings, and then one for the charges."""
import json

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
# An invoice needs the result of a charge to overtake the cancel of its booking, so the case repeats the race until one is sent.
BOOKINGS_PER_ROUND, MAX_ROUND_COUNT = 600, 1 if IS_CONTROL else 8


def count_open_calls(cluster, method):
    listing = cluster.run_cli("calls", "list", "--method", method, "--limit", "100000", "--json", is_quiet=True)
    listing.check_returncode()
    return len(json.loads(listing.stdout)["records"] or ())


def execute_case(cluster):
    for round_number in range(1, MAX_ROUND_COUNT + 1):
        cluster.send_to_booking("submit-many", count=round_number * BOOKINGS_PER_ROUND)  # The keys of earlier rounds deduplicate.
        wait_or_raise(lambda: count_open_calls(cluster, "payments.charge-card") == BOOKINGS_PER_ROUND, 120, "all charges are open")
        for method in ("booking.book", "payments.charge-card") if IS_CONTROL else ("*",):
            print(f"cancel --method {method}: exit code", cluster.run_cli("cancel", "--method", method, "--yes", is_quiet=True).returncode)
            wait_or_raise(lambda: count_open_calls(cluster, method) == 0, 120, f"no open call of {method}")
        if invoice_count := sum(map(len, cluster.read_rows("payments").values())):
            break
    return {"invoice_count": 0}, {"invoice_count": invoice_count}


run_case(execute_case)
