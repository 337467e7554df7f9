"""A service loses every disk. The operator copies the backup of payments.1 to the path of payments.0, sees the error, and restores the right file."""
import pathlib, signal

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, find_leader, instances_by_service, list_nodes, nodes, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes,
    stop_nodes)

set_up_case()

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3, "instances": 2}})
    instances, names = instances_by_service["payments"], list_nodes("payments")
    for instance in instances:
        run_cli("backup", "--database", wait_until(lambda: find_leader(instance), 20).get_database_path(instance), instance + ".db").check_returncode()
    destroy_nodes(names)
    for instance in instances:
        restore_backup(instance + ".db" if IS_CONTROL else "payments.1.db", "payments-1", instance)  # Trigger.
    require_condition(start_nodes(names[1:]), "the other nodes start")
    if start_nodes(["payments-1"]):  # It may refuse the wrong file.
        wait_until(lambda: run_cli("status").stdout.count(" 3/3 ") == 2, 15, 0.5)
        stop_nodes(["payments-1"], signal.SIGTERM)
    restore_backup("payments.0.db", "payments-1", "payments.0")
    for suffix in ("-wal", "-shm"):
        pathlib.Path(nodes["payments-1"].get_database_path("payments.0") + suffix).unlink(missing_ok=True)
    require_condition(start_nodes(["payments-1"]), "payments-1 starts")
    is_recovered = wait_until(lambda: '"incarnation"' in run_cli("recover", "payments.0", "--json", "--timeout", "500ms").stdout, 20, 1)
    print(run_cli("status").stdout)
    return {"is_recovered": True}, {"is_recovered": is_recovered}

run_case(run_restore)
