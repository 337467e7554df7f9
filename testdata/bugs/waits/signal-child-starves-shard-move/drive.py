"""Performs step 1 of "Move shards" while four bookings per second arrive for one depot. Each has a child that waits 2 s for a signal."""
import itertools, threading, time
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("control")
    stop_event = threading.Event()

    def submit_bookings():
        for index in itertools.count():
            if stop_event.wait(.25):
                return
            cluster.try_request("payments-1", "book", booking=f"b{index}", depot="depot-1")

    count_bookings = lambda: sum(effect == "booked" for _, effect in cluster.read_rows("booking")["booking-1"])
    threading.Thread(target=submit_bookings, daemon=True).start()
    initial_count = wait_until("a booking is done", count_bookings)
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    start_time = time.time()
    has_open_runs = lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout
    wait_until("booking-1 waits for its runs", has_open_runs, 2, is_required=False)
    is_released = bool(wait_until("booking-1 releases the shards", lambda: not has_open_runs(), 30, is_required=False))
    print(f"{time.time() - start_time:.1f} s after step 1, the old owner has finished {count_bookings() - initial_count} further bookings")
    cluster.run_command("status", "--problems")
    stop_event.set()
    return {"is_released": True}, {"is_released": is_released}


run_case(execute_case, OLD_SHARDS)
