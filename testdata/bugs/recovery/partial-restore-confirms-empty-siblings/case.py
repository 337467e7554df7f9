"""A directory has one service, which loses every disk. The operator restores and recovers one instance, and then the others."""
import pathlib, signal, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, find_leader, instances_by_service, list_nodes, nodes, recover_instance, restore_backup, run_case, run_cli,
    send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes)

set_up_case()

def restore_instances(instances):
    stop_nodes(["payments-1"], signal.SIGTERM)
    for instance in instances:
        restore_backup(instance + ".db", "payments-1", instance)
        for suffix in ("-wal", "-shm"):
            pathlib.Path(nodes["payments-1"].get_database_path(instance) + suffix).unlink(missing_ok=True)
    require_condition(start_nodes(["payments-1"]), "payments-1 starts")

def recover_fenced_instances(instances):
    for instance in instances:
        if "fenced" in run_cli("status", "-i", instance).stdout:
            exit_code, report = recover_instance(instance, "--timeout", "500ms")
            log_event(f"recover {instance}: exit code {exit_code};", report["reason"])

def send_once(instance, operation, statement):
    node = find_leader(instance)
    return node.send_command(operation, 1, instance=instance, statement=statement) if node else {}

def run_restore():
    start_cluster({"payments": {"node_count": 3, "instances": 8}})
    instances, names = instances_by_service["payments"], list_nodes("payments")
    send_to_instance("payments.0", "call", method="payments.charge", requests=[{"token": f"t{index}"} for index in range(100)])
    require_condition(wait_until(lambda: len(count_effects("payments")) == 100, 20), "the calls are done")
    time.sleep(3)
    for instance in instances:
        run_cli("backup", "--database", nodes["payments-1"].get_database_path(instance), instance + ".db").check_returncode()
    destroy_nodes(names)
    # Trigger: only the backup of payments.0 is in place at the first start. No node ever starts before that.
    for instance in instances if IS_CONTROL else instances[:1]:
        restore_backup(instance + ".db", "payments-1", instance)
    require_condition(start_nodes(names), "the nodes start")
    require_condition(wait_until(lambda: run_cli("status").stdout.count(" 3/3 ") == (8 if IS_CONTROL else 1), 30, 0.5), "the restored groups exist")
    time.sleep(4)
    empty_reads = [instance for instance in instances if send_once(instance, "select", "SELECT count(*) FROM effects").get("value") == [[0]]]
    confirmed_writes = [instance for instance in instances if "value" in send_once(instance, "execute", "INSERT INTO requests VALUES ('new', '')")]
    log_event("empty databases that confirm an Update:", confirmed_writes)
    recover_fenced_instances(instances[:1])
    if not IS_CONTROL:
        time.sleep(2)
        restore_instances(instances[1:])
    time.sleep(4)
    run_cli("status", is_printed=True)
    wait_until(lambda: recover_fenced_instances(instances) or all(map(find_leader, instances)), 30)
    return {"empty reads": [], "charges": 100}, {"empty reads": empty_reads, "charges": len(count_effects("payments"))}

run_case(run_restore)
