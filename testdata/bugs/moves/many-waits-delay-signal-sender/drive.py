"""Performs step 1 of "Move shards" while 10,000 bookings wait for a signal, and then submits the call that sends one of the signals.

REJECTION_TIMEOUT=15m selects the default setting."""
import os, time
from cluster import FINAL_STATES, IS_CONTROL, wait_until
from listed_cluster import run_case

BOOKING_COUNT = 10 if IS_CONTROL else int(os.environ.get("BOOKING_COUNT", 10000))
OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
os.environ.setdefault("REJECTION_TIMEOUT", "20s")


def execute_case(cluster):
    booking_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(booking_id, "waiting")
    cluster.send_request("payments-1", "book-many", count=BOOKING_COUNT)
    wait_until("all bookings wait", lambda: sum(cluster.send_request(node, "started") for node in cluster.list_nodes("booking")) > BOOKING_COUNT, 60)
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    wait_until("booking-1 waits for its runs", lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout)
    start_time = time.time()
    approval_id = cluster.send_request("payments-1", "approve", booking="b1", id=booking_id)
    read_state = lambda: cluster.send_request("payments-1", "state", id=approval_id)
    wait_until("the approval is final", lambda: read_state() in FINAL_STATES, 200)
    print(f"the approval took {time.time() - start_time:.1f} s")
    cluster.run_command("status", "--problems")
    return "done", read_state()


run_case(execute_case, OLD_SHARDS)
