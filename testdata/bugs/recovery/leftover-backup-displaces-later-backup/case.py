"""A backup of a live instance is copied to a node without its replica, as `cp /backups/payments.*.db` does. A later backup is then restored."""
import os, signal

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services import list_sources
from harness.services.scripted import (
    count_effects, destroy_nodes, find_leader, list_nodes, nodes, recover_instance, restore_backup, run_case, run_cli, send_to_instance, set_up_case,
    start_cluster, start_nodes, stop_nodes, summarize_report, wait_until_healthy)

set_up_case(extensions=list_sources("scripted", "charging_handlers.go"))
INSTANCE = "payments.0"

def insert_row_and_back_up(backup_path):
    send_to_instance(INSTANCE, "execute", statement="INSERT INTO effects VALUES ('deposit', 'row', '')")
    run_cli("backup", "--database", find_leader(INSTANCE).get_database_path(INSTANCE), backup_path).check_returncode()

def run_restores():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 6, "instances": 1}})
    names = list_nodes("payments")
    holders = [name for name in names if os.path.exists(nodes[name].get_database_path(INSTANCE))]
    spare = min(set(names) - set(holders))
    require_condition(spare < holders[-1], "a node without a replica precedes one with a replica")
    insert_row_and_back_up("first.db")
    stop_nodes([spare], signal.SIGTERM)
    if not IS_CONTROL:  # Trigger.
        restore_backup("first.db", spare, INSTANCE)
    require_condition(start_nodes([spare]), "the node starts")
    log_event("the file is renamed or absent:", wait_until(lambda: not os.path.exists(nodes[spare].get_database_path(INSTANCE)), 8))
    run_cli("status", is_printed=True)

    insert_row_and_back_up("second.db")
    stop_nodes([name for name in names if name not in holders])
    destroy_nodes(holders)
    restore_backup("second.db", holders[-1], INSTANCE)
    require_condition(start_nodes(names), "the nodes start")
    exit_code, report = recover_instance(INSTANCE)
    log_event("exit code of recover:", exit_code, summarize_report(report))
    row_count = count_effects("payments")["row:deposit"]
    wait_until_healthy(5)
    run_cli("status", is_printed=True)
    return {"row_count": 2}, {"row_count": row_count}

run_case(run_restores)
