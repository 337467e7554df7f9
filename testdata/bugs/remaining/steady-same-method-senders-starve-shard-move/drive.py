"""Performs step 1 of "Move shards" while ten bookings per second arrive. Each waits for an approval, which a call of the same method sends
2 s later. The control stops the bookings before step 1."""
import itertools, threading
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    stop_event = threading.Event()

    def submit_bookings():
        for index in itertools.count():
            if stop_event.wait(.1):
                return
            cluster.try_request("booking-1", "book-depot", booking=f"b{index}")

    threading.Thread(target=submit_bookings, daemon=True).start()
    wait_until("a booking is done", lambda: cluster.read_rows("booking")["booking-1"])
    if IS_CONTROL:
        stop_event.set()
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    has_open_runs = lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout
    wait_until("booking-1 waits for its runs", has_open_runs, 2, is_required=False)
    is_released = bool(wait_until("booking-1 releases the shards", lambda: not has_open_runs(), 40, is_required=False))
    cluster.run_command("status", "--problems")
    stop_event.set()
    return {"is_released": True}, {"is_released": is_released}


run_case(execute_case, OLD_SHARDS)
