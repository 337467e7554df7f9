"""Bookings wait in SubmitAndWait for a charge that does not finish. The operator cancels by id, with all bookings before all charges.
The control uses one command for the bookings, and then one for the charges."""
import collections, json

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
BOOKING_COUNT = 600


def list_calls(cluster, method, state):
    listing = cluster.run_cli("calls", "list", "--state", state, "--method", method, "--limit", "100000", "--json", is_quiet=True)
    return json.loads(listing.stdout)["records"]


def execute_case(cluster):
    cluster.send_request("booking-1", "submit-many", count=BOOKING_COUNT)
    wait_or_raise(lambda: len(list_calls(cluster, "payments.charge-card", "running")) == BOOKING_COUNT, 30, "all charges run")
    booking_ids, charge_ids = ([call["call_id"] for call in list_calls(cluster, method, "running")] for method in ("booking.book", "payments.charge-card"))
    for ids in (booking_ids, charge_ids) if IS_CONTROL else (booking_ids + charge_ids,):
        result = cluster.run_cli("cancel", "--json", *ids, is_quiet=True)
        print(f"exit code {result.returncode},", collections.Counter((row["method"], row["outcome"]) for row in json.loads(result.stdout)))
    wait_or_raise(lambda: not cluster.run_cli("calls", "list", "--ids", is_quiet=True).stdout.strip(), 30, "no open call")
    states = dict(collections.Counter(call["state"] for call in list_calls(cluster, "booking.book", "all")))
    return ({"cancelled": BOOKING_COUNT}, {"invoice_count": 0}), (states, {"invoice_count": sum(map(len, cluster.read_rows("payments").values()))})


run_case(execute_case)
