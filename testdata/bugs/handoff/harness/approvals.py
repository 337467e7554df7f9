"""Performs step 1 of "Move shards" under steady bookings, each of which is approved APPROVAL_DELAY seconds after it has begun to wait."""
import collections, itertools, os, time
from cluster import FINAL_STATES

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
APPROVAL_DELAY = float(os.environ.get("APPROVAL_DELAY", .6))
OBSERVATION_SECONDS = float(os.environ.get("OBSERVATION_SECONDS", 50))
WARMUP_SECONDS = 2
os.environ.setdefault("REJECTION_TIMEOUT", "10s")


def execute_move(cluster):
    # One routing key keeps all bookings in one shard, as for a depot.
    unstarted_ids, waiting_bookings, approval_ids, states = {}, {}, {}, collections.Counter()
    read_status = lambda call_id: cluster.send_request("booking-3", "state", id=call_id)
    start_time, has_moved, is_released, max_latency = time.time() + WARMUP_SECONDS, False, False, 0
    for index in itertools.count():
        now = time.time()
        if now > start_time + OBSERVATION_SECONDS or is_released:
            break
        unstarted_ids[f"b{index}"] = cluster.send_request("booking-3", "book", booking=f"b{index}")
        for booking, call_id in list(unstarted_ids.items()):
            status = read_status(call_id)
            if status["progress"] == "waiting":
                waiting_bookings[booking] = call_id, now + APPROVAL_DELAY
            if status["progress"] == "waiting" or status["state"] in FINAL_STATES:
                del unstarted_ids[booking]
        for booking, (call_id, due_time) in list(waiting_bookings.items()):
            if now >= due_time:
                approval_ids[booking] = cluster.send_request("booking-3", "approve", booking=booking, id=call_id), now
                del waiting_bookings[booking]
        for booking, (call_id, submit_time) in list(approval_ids.items()):
            max_latency = max(max_latency, now - submit_time)
            if (status := read_status(call_id))["state"] in FINAL_STATES:
                states[f"{status['state']} {status['code']}".strip()] += 1
                del approval_ids[booking]
        if has_moved and now > start_time + 1:
            is_released = cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0
        elif not has_moved and now >= start_time:
            cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
            has_moved = True
        time.sleep(.2)
    print(f"{time.time() - start_time:.1f} s after step 1: approvals={dict(states)}, open approvals={len(approval_ids)}, max_latency={max_latency:.1f} s")
    cluster.run_command("status", "--problems")
    return {"is_released": True}, {"is_released": is_released}
