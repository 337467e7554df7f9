"""A listed service with two instances loses every disk. The operator performs steps 1 to 4 of docs/recovery.md for one instance at a time."""
import signal, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, find_leader, instances_by_service, list_nodes, recover_instance, restore_backup, run_case, run_cli, send_to_instance,
    set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy)

set_up_case()

def restore_instances(instances):
    stop_nodes(["payments-1"], signal.SIGTERM)
    for instance in instances:
        restore_backup(instance + ".db", "payments-1", instance)
    require_condition(start_nodes(["payments-1"]), "payments-1 starts")
    time.sleep(3)
    for instance in instances:
        exit_code, report = recover_instance(instance, "--timeout", "1s")
        log_event(f"recover {instance}: exit code {exit_code};", report["reason"])

def run_restore():
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "instances": 2}})
    instances, names = instances_by_service["payments"], list_nodes("payments")
    send_to_instance("booking-1", "call", method="payments.charge", requests=[{"token": f"t{index}"} for index in range(100)])
    require_condition(wait_until(lambda: len(count_effects("payments")) == 100, 10), "the calls are done")
    time.sleep(3)
    for instance in instances:
        run_cli("backup", "--database", find_leader(instance).get_database_path(instance), instance + ".db").check_returncode()
    destroy_nodes(names)
    require_condition(start_nodes(names), "the nodes start empty")
    require_condition(wait_until(lambda: "restore the backups" in run_cli("status").stdout, 10), "the nodes wait for a restore")
    # Trigger: the second backup is copied after the first restore.
    for batch in [instances] if IS_CONTROL else [instances[:1], instances[1:]]:
        restore_instances(batch)
    log_event("status exits with 0:", wait_until_healthy(15))
    return "100 charges", f"{len(count_effects('payments'))} charges"

run_case(run_restore)
