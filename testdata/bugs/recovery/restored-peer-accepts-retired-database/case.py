"""booking.0 is retired and its call is cancelled. payments-1 is then restored from a backup that precedes the retirement.
The retired database returns where it reaches only payments-1, which must refuse its charge because of the generation in the lock.

CONTROL=1 repeats `retire` after the recovery."""
import signal

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, destroy_nodes, get_status, list_nodes, make_call, partition_nodes, restore_backup, run_case, run_cli, set_up_case,
    start_cluster, start_nodes, stop_nodes, wait_for_final_state)

set_up_case()

def retire_booking():
    return run_cli("retire", "booking.0", "--yes", is_printed=True).returncode == 0

def run_restore():
    single_copy = {"node_count": 1, "replicas": 1}
    start_cluster({"front": single_copy, "booking": {"node_count": 3, "instances": 1}, "payments": single_copy})
    wait_for_final_state("booking.0", make_call("booking.0", "payments.hold", {"token": "probe"}))
    run_cli("backup", "--database", "payments-1/payments-1.db", "backup.db").check_returncode()
    stop_nodes(["payments-1"], signal.SIGTERM)
    is_disconnected = lambda: '"connected":false' in run_cli("peers", "payments-1", "--instance", "booking.0", "--json").stdout.replace(" ", "")
    require_condition(wait_until(is_disconnected, 30), "booking.0 has no connection to which it could bind the charge")
    call_id = make_call("front-1", "booking.flow", {"token": "booking", "steps": [build_child_step("charge", "payments.charge", "deposit")]})
    list_charges = lambda: run_cli("calls", "list", "--instance", "booking.0", "--method", "payments.charge", "--ids").stdout
    require_condition(wait_until(list_charges, 30), "the charge waits at booking.0")
    stop_nodes(list_nodes("booking"))
    require_condition(start_nodes(["payments-1"]) and wait_until(retire_booking, 30), "every peer confirms the retirement")
    run_cli("resolve", call_id, "--state", "cancelled").check_returncode()
    destroy_nodes(["payments-1"])
    restore_backup("backup.db", "payments-1", "payments-1")
    run_cli("recover", "--database", "payments-1/payments-1.db", "--timeout", "5s", node_name="payments-1", is_printed=True)
    require_condition(start_nodes(["payments-1"]), "the recovered peer starts")
    require_condition(not IS_CONTROL or wait_until(retire_booking, 30), "every peer confirms the repeated retirement")
    partition_nodes(["front-1"], list_nodes("booking"))
    require_condition(start_nodes(list_nodes("booking")), "the nodes return with their disks")
    wait_until(lambda: count_effects("payments")["charge:deposit"] or "fenced" in run_cli("status").stdout, 60)
    return "cancelled, 0 charge(s)", f"{get_status('front-1', call_id)['state']}, {count_effects('payments')['charge:deposit']} charge(s)"

run_case(run_restore)
