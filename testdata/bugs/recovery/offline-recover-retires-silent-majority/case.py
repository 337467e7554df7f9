"""One node of three loses its disk. `recover --database` runs on a restored backup while the two intact replicas are silent.

FAULT=partition (default) drops their packets to the restored node. FAULT=stop stops their processes."""
import collections, os

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, end_partition, find_leader, get_status, partition_nodes, restore_backup, run_case, run_cli, send_to_instance, set_up_case, start_cluster,
    start_nodes, stop_nodes, wait_until_healthy)

set_up_case()
IS_PARTITION = os.environ.get("FAULT", "partition") == "partition"

def make_charges(prefix):
    call_ids = send_to_instance("booking-1", "call", method="payments.charge", requests=[{"token": f"{prefix}/{index}"} for index in range(30)])
    count_states = lambda: dict(collections.Counter(get_status("booking-1", call_id)["state"] for call_id in call_ids))
    wait_until(lambda: count_states() == {"done": 30}, 12)
    return count_states()

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}})
    others = ["payments-2", "payments-3"]
    make_charges("before")
    run_cli("backup", "--database", "payments-1/payments-1.db", "backup.db").check_returncode()
    make_charges("after")
    destroy_nodes(["payments-1"])
    require_condition(wait_until(lambda: find_leader("payments-1"), 20), "the instance fails over")
    restore_backup("backup.db", "payments-1", "payments-1")
    if not IS_CONTROL:  # Trigger.
        partition_nodes(["payments-1"], others) if IS_PARTITION else stop_nodes(others)
    run_cli("recover", "--database", "payments-1/payments-1.db", "--timeout", "3s", is_printed=True, node_name="payments-1")
    if not IS_CONTROL:
        end_partition(["payments-1"]) if IS_PARTITION else start_nodes(others)
    require_condition(start_nodes(["payments-1"]), "payments-1 starts")
    wait_until_healthy(10)
    states = make_charges("last")
    run_cli("status", is_printed=True)
    return {"done": 30}, states

run_case(run_restore)
