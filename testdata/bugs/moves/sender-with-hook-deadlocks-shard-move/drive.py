"""Performs step 1 of "Move shards" while 40 bookings wait for a signal. A short handler sends each signal, and makes a call that has OnResult.

REJECTION_TIMEOUT=15m selects the default setting, and OBSERVATION_SECONDS how long the move may take."""
import collections, os, time
from cluster import FINAL_STATES, wait_until
from listed_cluster import run_case

BOOKING_COUNT = 40
OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
os.environ.setdefault("REJECTION_TIMEOUT", "20s")


def execute_case(cluster):
    booking_ids = {f"b{index}": cluster.submit_booking(f"b{index}") for index in range(BOOKING_COUNT)}
    for call_id in booking_ids.values():
        cluster.wait_for_progress(call_id, "waiting")
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    has_open_runs = lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout
    wait_until("booking-1 waits for its runs", has_open_runs)
    start_time, approval_ids = time.time(), []
    for booking, call_id in booking_ids.items():
        time.sleep(.2)  # The interval between approvals.
        approval_ids.append(cluster.send_request("payments-1", "approve", booking=booking, id=call_id))

    def count_states():
        read_state = lambda call_id: cluster.send_request("payments-1", "state", id=call_id)
        return dict(collections.Counter(map(read_state, approval_ids)))

    timeout = float(os.environ.get("OBSERVATION_SECONDS", 35))
    wait_until("all approvals are final", lambda: time.sleep(.5) or set(count_states()) <= set(FINAL_STATES), timeout, is_required=False)
    is_released = bool(wait_until("booking-1 releases the shards", lambda: not has_open_runs(), 5, is_required=False))
    print(f"{time.time() - start_time:.1f} s after step 1")
    cluster.run_command("status", "--problems")
    return {"approvals": {"done": BOOKING_COUNT}, "is_released": True}, {"approvals": count_states(), "is_released": is_released}


run_case(execute_case, OLD_SHARDS)
