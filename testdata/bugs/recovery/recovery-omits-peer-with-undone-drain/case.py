"""The caller's backup is taken while payments-2 is drained. The drain is undone, payments-2 runs charges, and is later drained and removed.
The recovery of that backup exits with 0, although its report omits those charges.

CONTROL=1 takes the backup before the first drain."""
import json, pathlib, signal

from harness import IS_CONTROL, log_event, require_condition
from harness.services.scripted import (
    define_cluster, destroy_nodes, edit_directory, make_call, restore_backup, run_case, run_cli, send_to_instance, set_up_case, start_defined_cluster,
    stop_nodes, summarize_report, wait_for_final_state, wait_until_healthy)

set_up_case()

def back_up_caller():
    run_cli("backup", "--database", "booking-1/booking-1.db", "backup.db").check_returncode()

def remove_last_instance(directory):
    directory["instances"].pop()

def run_restore():
    define_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 2, "replicas": 1}})
    directory = json.loads(pathlib.Path("directory.json").read_text())
    for entry in directory["instances"]:
        del entry["shards"]
    pathlib.Path("directory.json").write_text(json.dumps(directory))
    start_defined_cluster()
    if IS_CONTROL:
        back_up_caller()
    run_cli("drain", "payments-2", "--abandon-service").check_returncode()  # Any other complete drain is final.
    if not IS_CONTROL:  # Trigger.
        back_up_caller()
    run_cli("drain", "payments-2", "--undo").check_returncode()
    call_ids = [make_call("booking-1", "payments.charge", {"token": f"charge-{index}"}, omits_routing_key=True) for index in range(30)]
    require_condition(all(wait_for_final_state("booking-1", call_id)["state"] == "done" for call_id in call_ids), "the charges are done")
    require_condition(send_to_instance("payments-2", "select", statement="SELECT token FROM effects"), "payments-2 has run charges")
    run_cli("drain", "payments-2").check_returncode()
    edit_directory(remove_last_instance)
    stop_nodes(["payments-2"], signal.SIGTERM)
    require_condition(wait_until_healthy(), "status exits with 0 without payments-2")
    destroy_nodes(["booking-1"])
    restore_backup("backup.db", "booking-1", "booking-1")
    result = run_cli("recover", "--database", "booking-1/booking-1.db", "--json", node_name="booking-1")
    report = json.loads(result.stdout)
    log_event(f"recover exits with {result.returncode}:", summarize_report(report))
    omitted_ids = set(call_ids) - {entry["call_id"] for entry in report["lost_calls"]}
    return {"silently_omitted_count": 0}, {"silently_omitted_count": len(omitted_ids) if result.returncode == 0 else 0}

run_case(run_restore)
