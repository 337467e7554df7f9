"""The nodes of an instance are given up, and its backup is restored on the others. They return, and the operator runs `status` and `replicas`.
In the control they return with empty disks."""
import json, os, pathlib, re, shutil, signal, time

from harness import IS_CONTROL, require_condition
from harness.services.scripted import (
    count_effects, edit_directory, find_leader, list_nodes, nodes, recover_instance, restore_backup, run_case, run_cli, send_to_instance, set_up_case,
    start_cluster, start_nodes, stop_nodes, wait_for_final_state, wait_until_healthy)

set_up_case()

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
    restorer = next(name for name in list_nodes("payments") if name not in holders)
    entries = json.loads(pathlib.Path("directory.json").read_text())["instances"]
    stop_nodes(holders)
    edit_directory(lambda directory: directory.update(instances=[entry for entry in entries if entry["name"] not in holders]))
    stop_nodes([restorer], signal.SIGTERM)
    restore_backup("backup.db", restorer, "payments.0")
    require_condition(start_nodes([restorer]) and recover_instance("payments.0")[0] == 0 and wait_until_healthy(), "the backup is recovered")
    make_charges("after")
    if IS_CONTROL:  # Trigger: the nodes return with their disks.
        for name in holders:
            shutil.rmtree(name)
    edit_directory(lambda directory: directory.update(instances=entries))
    require_condition(start_nodes(holders), "the nodes return")
    time.sleep(12)
    require_condition(len(count_effects("payments")) == 20, "the recovered instance still runs")
    make_charges("last")
    output = "".join(run_cli(command, is_printed=True).stdout for command in ("status", "replicas"))
    named_nodes = set(re.findall(r"Node (\S+) has a replica from another deployment or history[^.]*\. Give that node", output))
    template = "nodes of the recovered group that the advice would give an empty disk: {}"
    return template.format([]), template.format(sorted(named_nodes - set(holders)))

run_case(run_restore)
