"""2,000 bookings wait for a child that does not finish. The operator cancels all calls of the service by a filter.
In the control, the filter omits the children."""
import collections, json, os

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
BOOKING_COUNT = int(os.environ.get("BOOKING_COUNT", 2000))


def count_states(cluster, method):
    listing = cluster.run_cli("calls", "list", "--state", "all", "--method", method, "--limit", "100000", "--json", is_quiet=True)
    return dict(collections.Counter(record["state"] for record in json.loads(listing.stdout)["records"]))


def execute_case(cluster):
    cluster.send_request("booking-1", "submit-many", count=BOOKING_COUNT)
    wait_or_raise(lambda: count_states(cluster, "payments.charge-card") == {"running": BOOKING_COUNT}, 30, "all children run")
    selection = ["--method", "booking.book"] if IS_CONTROL else ["--service", "booking", "--newer-than", "1h"]
    for flag in ("--dry-run", "--yes"):
        result = cluster.run_cli("cancel", *selection, flag, "--json", is_quiet=True)
        print(f"cancel {flag}: exit code {result.returncode},", collections.Counter((row["method"], row["outcome"]) for row in json.loads(result.stdout)))
    wait_or_raise(lambda: not {"pending", "running"} & set(count_states(cluster, "booking.book")), 30, "no open booking")
    print("invoices:", sum(map(len, cluster.read_rows("payments").values())))
    return {"cancelled": BOOKING_COUNT}, count_states(cluster, "booking.book")


run_case(execute_case, int(os.environ.get("INSTANCE_COUNT", 1)))
