"""A single copy under OpenNode starts on a backup, and is fenced. CONTROL=1 gives the service an instance count."""
from cluster import *

def run_status():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 1, **({"instances": 1} if IS_CONTROL else {})}})
    wait_for_final_state("front-1", make_call("front-1", "payments.charge", {"token": "deposit"}))
    instance = instances_by_service["payments"][0]
    execute_cli("backup", "--database", nodes["payments-1"].get_database_path(instance), "backup.db").check_returncode()
    destroy_nodes(["payments-1"])
    restore_backup("backup.db", "payments-1", instance)
    start_nodes(["payments-1"])
    require_value(wait_until(lambda: "fenced" in pathlib.Path("payments-1.log").read_text(), 20), "the node logs the fence")
    is_reported = wait_until(lambda: "fenced" in execute_cli("status").stdout, 10, 0.5)
    execute_cli("status", is_printed=True)
    return {"status_names_fence": True}, {"status_names_fence": bool(is_reported)}

run_case(run_status)
