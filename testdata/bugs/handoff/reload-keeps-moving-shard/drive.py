"""Performs step 1 of "Move shards" under steady bookings that make a call of 5 s with OnResult.
The old owner reloads its unchanged directory file every 3 s. The control reloads it only in step 1."""
import itertools, os, time
from cluster import IS_CONTROL
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
RELOAD_INTERVAL, WARMUP_SECONDS, OBSERVATION_SECONDS = 3, 2, float(os.environ.get("OBSERVATION_SECONDS", 40))


def execute_case(cluster):
    start_time = reload_time = time.time() + WARMUP_SECONDS
    is_released = False
    for index in itertools.count():
        now = time.time()
        if is_released or now > start_time + OBSERVATION_SECONDS:
            break
        cluster.send_request("payments-1", "book", booking=f"b{index}", detail="5s")
        if now >= reload_time:
            cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
            reload_time = float("inf") if IS_CONTROL else now + RELOAD_INTERVAL
        elif now > start_time + 1 and index % 8 == 0:
            is_released = cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0
        time.sleep(.05)
    print(f"{time.time() - start_time:.1f} s after step 1, booking-1 has finished {len(cluster.read_rows('booking')['booking-1'])} of {index} bookings")
    cluster.run_command("status", "--problems")
    return {"is_released": True}, {"is_released": is_released}


run_case(execute_case, OLD_SHARDS)
