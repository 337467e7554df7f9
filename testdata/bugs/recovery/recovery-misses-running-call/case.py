"""A caller is restored and recovered while its callee is partitioned. The callee still runs a call that is in doubt at the caller."""
import os, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, end_partition, find_leader, get_status, list_nodes, make_call, partition_nodes, recover_instance, restore_backup,
    run_case, run_cli, set_up_case, start_cluster, start_nodes, summarize_report, wait_for_final_state)

set_up_case()
RESOLUTION = os.environ.get("RESOLUTION", "pending")

def run_recovery():
    start_cluster({service: {"node_count": 3, "instances": 1} for service in ("booking", "payments")})
    # The call is in the backlog of the backup, and is sent by a lost commit.
    call_id = make_call("booking.0", "payments.flow", {"token": "deposit", "steps": [{"kind": "sleep", "name": "wait", "duration_ms": 25000}]}, delay_ms=3000)
    run_cli("backup", "--database", find_leader("booking.0").get_database_path("booking.0"), "backup.db").check_returncode()
    require_condition(wait_until(lambda: get_status("booking.0", call_id)["state"] == "running", 10), "the call runs")
    destroy_nodes(list_nodes("booking"))
    if not IS_CONTROL:  # Trigger: the recovery does not reach the callee.
        partition_nodes(list_nodes("booking"))
    restore_backup("backup.db", "booking-1", "booking.0")
    require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    is_refused = lambda: "no peer has answered" in run_cli("recover", "booking.0", "--timeout", "2s").stderr
    require_condition(IS_CONTROL or wait_until(is_refused, 30), "a recovery that reaches no peer needs --force")
    exit_code, report = recover_instance("booking.0", "--timeout", "2s", *([] if IS_CONTROL else ["--force"]))
    log_event("recover: exit code", exit_code, summarize_report(report))
    if not IS_CONTROL:
        end_partition(list_nodes("booking"))
    require_condition(wait_for_final_state("booking.0", make_call("booking.0", "payments.hold", {"token": "probe"}))["state"] == "done", "the peers are connected")
    time.sleep(3)
    run_cli("recover", "booking.0", is_printed=True)
    run_cli("calls", "show", call_id, is_printed=True)
    require_condition(get_status("booking.0", call_id)["state"] == "in_doubt" and not count_effects("payments")["flow:deposit"], "the call is in doubt, and has no effect yet")
    is_resolved = run_cli("resolve", call_id, "--state", RESOLUTION, is_printed=True).returncode == 0
    wait_until(lambda: count_effects("payments")["flow:deposit"] > (is_resolved and RESOLUTION == "pending"), 30, 0.5)
    state = wait_for_final_state("booking.0", call_id)["state"]
    return f"{state}, {int(state == 'done')} effect(s)", f"{state}, {count_effects('payments')['flow:deposit']} effect(s)"

run_case(run_recovery)
