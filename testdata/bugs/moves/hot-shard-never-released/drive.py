"""Performs step 1 of "Move shards" while one depot gets steady calls of 2 s. One booking waits for its child during the first seconds."""
import os, time
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
CALLS_PER_SECOND = int(os.environ.get("CALLS_PER_SECOND", 400))


def execute_case(cluster):
    count_quotes = lambda: len(cluster.read_rows("booking")["booking-1"])
    has_open_runs = lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout
    booking_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(booking_id, "charging")
    if IS_CONTROL:
        cluster.set_flag("card-authorized")
        cluster.require_state(booking_id, "done")
    cluster.send_request("payments-1", "start-quotes", batch_size=CALLS_PER_SECOND // 10)
    wait_until("a quote is done", lambda: count_quotes() > 1)
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    time.sleep(float(os.environ.get("CHILD_SECONDS", 8)))  # The remaining duration of the child.
    cluster.set_flag("card-authorized")
    cluster.require_state(booking_id, "done")
    start_time, initial_count = time.time(), count_quotes()
    is_released = bool(wait_until("booking-1 releases the shards", lambda: time.sleep(.3) or not has_open_runs(), 30, is_required=False))
    print(f"{time.time() - start_time:.1f} s after the only wait has ended, the old owner has finished {count_quotes() - initial_count} further calls")
    cluster.run_command("status", "--problems")
    return {"is_released": True}, {"is_released": is_released}


run_case(execute_case, OLD_SHARDS)
