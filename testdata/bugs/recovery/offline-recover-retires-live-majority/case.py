"""One node of three loses its disk, and its instance fails over. The operator restores a backup there and runs `recover --database`."""
import collections, time

from harness import IS_CONTROL, require_condition
from harness.services.scripted import (
    destroy_nodes, restore_backup, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes, wait_for_final_state, wait_until_healthy)

set_up_case()

def make_charges(prefix):
    call_ids = send_to_instance("booking-1", "call", method="payments.charge", requests=[{"token": f"{prefix}/{index}"} for index in range(30)])
    return collections.Counter(wait_for_final_state("booking-1", call_id, 1)["state"] for call_id in call_ids)

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}})
    make_charges("before")
    run_cli("backup", "--database", "payments-1/payments-1.db", "backup.db").check_returncode()
    make_charges("after")
    destroy_nodes(["payments-1"])
    time.sleep(2)
    restore_backup("backup.db", "payments-1", "payments-1")
    if not IS_CONTROL:  # Trigger.
        run_cli("recover", "--database", "payments-1/payments-1.db", is_printed=True, node_name="payments-1")
    require_condition(start_nodes(["payments-1"]), "payments-1 starts")
    wait_until_healthy(10)
    states = dict(make_charges("last"))
    run_cli("status", is_printed=True)
    return {"done": 30}, states

run_case(run_restore)
