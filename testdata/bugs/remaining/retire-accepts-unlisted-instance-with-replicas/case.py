"""payments-3 stops and leaves the directory without a drain. `retire` accepts it, although the other nodes have its database.

CONTROL=1 keeps it in the directory."""
from cluster import *

def remove_last_instance(directory):
    directory["instances"].pop()
    directory["instances"][-1]["shards"] = "341-1023"

def run_retirement():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}})
    stop_nodes(["payments-3"], signal.SIGTERM)
    if not IS_CONTROL:  # Trigger.
        edit_directory(remove_last_instance)
    is_retired = wait_until(lambda: execute_cli("retire", "payments-3", "--yes").returncode == 0, 3 if IS_CONTROL else 60, 0.5)
    require_value(os.path.exists(nodes["payments-1"].get_database_path("payments-3")), "payments-1 has a replica of payments-3")
    return {"is_retired": False}, {"is_retired": is_retired}

run_case(run_retirement)
