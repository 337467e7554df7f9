"""A partitioned leader finishes a run in a log entry that never commits. The majority finishes the same run, and then loses its disks.
After `force` and `recover`, `resolve --state pending` accepts the call that the uncommitted entry made. CONTROL=1 keeps a follower instead."""
import time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, end_partition, find_leader, list_nodes, make_call, nodes, partition_nodes, recover_instance, run_case, run_cli,
    select_rows, set_up_case, start_cluster, start_nodes, summarize_report, wait_for_final_state)

set_up_case()

def count_charges():
    return count_effects("payments")["charge:order"]

def run_force():
    start_cluster({"front": {"node_count": 1}, "booking": {"node_count": 3, "instances": 1}, "payments": {"node_count": 1}})
    time.sleep(3)  # The initial balancing ends.
    leader = require_condition(wait_until(lambda: find_leader("booking.0"), 10), "a node runs booking.0").name
    survivor = next(name for name in list_nodes("booking") if (name != leader) == IS_CONTROL)
    lost_nodes = [name for name in list_nodes("booking") if name != survivor]
    wait_for_final_state("front-1", make_call("front-1", "booking.charge", {"token": "opens-connection"}))
    time.sleep(1)
    request = {"token": "order", "calls": [{"method": "payments.charge", "request": {"token": "order"}}]}
    partition_nodes([survivor], lost_nodes)
    call_id = nodes["front-1"].send_command("call", instance="front-1", method="booking.charge", requests=[request])["value"][0]
    require_condition(wait_for_final_state("front-1", call_id)["state"] == "done", "the majority finishes the call")
    require_condition(wait_until(count_charges, 20), "the order is charged")
    destroy_nodes(lost_nodes)
    require_condition(wait_until(lambda: run_cli("force", "booking.0", "--yes").returncode == 0, 20), "force succeeds")
    end_partition([survivor])  # Earlier, a retransmission from a closed socket could deliver the majority's commits.
    start_nodes(lost_nodes)
    exit_code, report = recover_instance("booking.0")
    log_event("exit code of recover:", exit_code, summarize_report(report))
    require_condition(wait_until(lambda: find_leader("booking.0"), 30), "booking.0 runs again")
    received_ids = {row[0] for row in select_rows("payments", "SELECT call_id FROM effects")}
    for call_id in set(run_cli("calls", "list", "--state", "in_doubt", "--method", "payments.charge", "--ids").stdout.split()) - received_ids:
        if run_cli("resolve", call_id, "--state", "pending", is_printed=True).returncode == 0:  # payments has no effect of call_id.
            wait_for_final_state("booking.0", call_id)
    return {"charge_count": 1}, {"charge_count": count_charges()}

run_case(run_force)
