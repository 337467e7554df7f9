"""A single copy under OpenNode starts on a backup, and is fenced. CONTROL=1 gives the service an instance count."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    destroy_nodes, instances_by_service, make_call, nodes, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes, wait_for_final_state)

set_up_case()

def run_status():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 1, **({"instances": 1} if IS_CONTROL else {})}})
    wait_for_final_state("front-1", make_call("front-1", "payments.charge", {"token": "deposit"}))
    instance = instances_by_service["payments"][0]
    run_cli("backup", "--database", nodes["payments-1"].get_database_path(instance), "backup.db").check_returncode()
    destroy_nodes(["payments-1"])
    restore_backup("backup.db", "payments-1", instance)
    start_nodes(["payments-1"])
    require_condition(wait_until(lambda: "fenced" in read_log("payments-1"), 20), "the node logs the fence")
    is_reported = wait_until(lambda: "fenced" in run_cli("status").stdout, 10, 0.5)
    run_cli("status", is_printed=True)
    return {"status_names_fence": True}, {"status_names_fence": bool(is_reported)}

run_case(run_status)
