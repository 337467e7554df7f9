"""The nodes of an instance are given up, and its backup is recovered on the others. The old nodes return while those are down.

FAULT=stop (default) stops the nodes of the recovered group. FAULT=partition separates them from the old nodes only."""
import json, os, pathlib, signal, time

from harness import IS_CONTROL, log_event, require_condition
from harness.services.scripted import (
    edit_directory, end_partition, find_leader, list_nodes, nodes, partition_nodes, recover_instance, restore_backup, run_case, run_cli, send_to_instance,
    set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state, wait_until_healthy)

set_up_case()
IS_PARTITION = os.environ.get("FAULT") == "partition"

def make_charges(prefix):
    call_ids = send_to_instance("booking-1", "call", method="payments.charge", requests=[{"token": f"{prefix}/{index}"} for index in range(10)])
    require_condition(all(wait_for_final_state("booking-1", call_id)["state"] == "done" for call_id in call_ids), "the calls are done")

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 6, "instances": 1}})
    time.sleep(3)
    make_charges("before")
    run_cli("backup", "--database", find_leader("payments.0").get_database_path("payments.0"), "backup.db").check_returncode()
    holders = [name for name in list_nodes("payments") if os.path.exists(nodes[name].get_database_path("payments.0"))]
    require_condition(len(holders) == 3, "three nodes have a replica")
    others = [name for name in list_nodes("payments") if name not in holders]
    entries = json.loads(pathlib.Path("directory.json").read_text())["instances"]
    stop_nodes(holders)
    edit_directory(lambda directory: directory.update(instances=[entry for entry in entries if entry["name"] not in holders]))
    stop_nodes(others[:1], signal.SIGTERM)
    restore_backup("backup.db", others[0], "payments.0")
    require_condition(start_nodes(others[:1]) and recover_instance("payments.0")[0] == 0 and wait_until_healthy(), "the backup is recovered")
    make_charges("after")
    if not IS_CONTROL:  # Trigger.
        partition_nodes(holders, others) if IS_PARTITION else stop_nodes(others)
    edit_directory(lambda directory: directory.update(instances=entries))
    require_condition(start_nodes(holders), "the nodes return")
    time.sleep(8)
    print(run_cli("status", "-i", "payments.0").stdout)
    result = run_cli("recover", "payments.0", "--json")
    log_event("recover: exit code", result.returncode, result.stderr)
    lost_effects = json.loads(result.stdout)["lost_effects"] if '"incarnation"' in result.stdout else []
    if not IS_CONTROL:
        end_partition(holders) if IS_PARTITION else start_nodes(others)
    make_charges("last")
    results = {name: nodes[name].send_command("select", instance="payments.0", statement="SELECT token FROM effects") for name in list_nodes("payments")}
    log_event("charges in a View, by node:", {name: len(result["value"]) for name, result in results.items() if "value" in result})
    return "0 confirmed charges are given up", f"{len(lost_effects)} confirmed charges are given up"

run_case(run_restore)
