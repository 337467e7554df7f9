"""Every disk of a service is lost. Its nodes restart once while the restored backups are being copied to them."""
import contextlib, json, os, sqlite3, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.processes import read_log, run_shell
from harness.services.scripted import (
    count_effects, destroy_nodes, find_leader, instances_by_service, list_nodes, nodes, recover_instance, restore_backup, run_case, run_cli,
    send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes)

set_up_case()
INSTANCE_COUNT, PADDING_BYTES, MAX_ATTEMPT_COUNT = 16, 5_000_000, 15

def is_restoring():
    """Returns whether payments-1 leads a group."""
    with contextlib.suppress(ValueError):
        statuses = json.loads(run_cli("nodes", "--json", "-s", "payments").stdout)
        return any(replica.get("leader") == "payments-1" for status in statuses for replica in status.get("result", {}).get("replicas") or ())

def count_replica_rows(node_name, instance):
    """Reads a fenced replica through `callkernel backup`."""
    path = f"copy-{node_name}-{instance}.db"
    require_condition(wait_until(lambda: run_cli("backup", "--database", nodes[node_name].get_database_path(instance), path).returncode == 0, 5), f"{path} is written")
    with contextlib.closing(sqlite3.connect(path)) as connection:
        has_table = connection.execute("SELECT count(*) FROM sqlite_master WHERE name = 'requests'").fetchone()[0]
        return has_table and connection.execute("SELECT count(*) FROM requests").fetchone()[0]

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3, "instances": INSTANCE_COUNT}})
    instances, names = instances_by_service["payments"], list_nodes("payments")
    send_to_instance("booking-1", "call", method="payments.charge", requests=[{"token": f"t{index}"} for index in range(500)])
    require_condition(wait_until(lambda: len(count_effects("payments")) == 500, 10), "the calls are done")
    time.sleep(3)
    for instance in instances:
        send_to_instance(instance, "execute", statement=f"INSERT INTO requests VALUES ('row', zeroblob({PADDING_BYTES}))")
        run_cli("backup", "--database", find_leader(instance).get_database_path(instance), instance + ".db").check_returncode()
        require_condition(os.path.getsize(instance + ".db") > PADDING_BYTES, f"the backup of {instance} has the row")
    # The rate limit prolongs the copies, as larger databases would.
    run_shell("tc -n payments-1 qdisc add dev eth0 root tbf rate 50mbit burst 256kb latency 20ms")
    # The outcome is a race, so the case repeats the whole restore until payments-1 discards a replica.
    for attempt_index in range(5 if IS_CONTROL else MAX_ATTEMPT_COUNT):
        destroy_nodes(names)
        for instance in instances:
            restore_backup(instance + ".db", "payments-1", instance)
        require_condition(start_nodes(names) and wait_until(is_restoring, 20, 0.01), "payments-1 creates the groups")
        if not IS_CONTROL:  # Trigger: a restart before the restored groups have all their voters.
            stop_nodes(names)
            require_condition(start_nodes(names), "the nodes restart with their disks")
        if wait_until(lambda: "replica is discarded" in read_log("payments-1"), 2):
            log_event("payments-1 has discarded a replica in attempt", attempt_index + 1)
            break
    time.sleep(2)
    run_shell("tc -n payments-1 qdisc delete dev eth0 root")
    require_condition(wait_until(lambda: run_cli("status").stdout.count(" 3/3 ") == INSTANCE_COUNT, 30, 0.5), "every instance has three copies")
    time.sleep(2)
    empty_instances = [instance for instance in instances if not any(count_replica_rows(name, instance) for name in names)]
    for instance in empty_instances[:1]:
        exit_code, report = recover_instance(instance, "--timeout", "500ms")
        log_event(f"recover {instance}: exit code {exit_code};", report["reason"], "; rows:", send_to_instance(instance, "select", statement="SELECT count(*) FROM requests"))
    return {"empty instances": []}, {"empty instances": empty_instances}

run_case(run_restore)
