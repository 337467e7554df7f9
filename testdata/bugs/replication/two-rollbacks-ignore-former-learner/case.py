"""Two of three disks are rolled back to snapshots from a time at which the third replica was demoted. Their hosts reboot while the third
node, which has voted again and has later commits, is down. The control takes the snapshots before the demotion."""
import shutil, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, find_leader, kill_nodes, log_cli_output, measure_commit_delay, run_case, set_up_case, start_nodes, start_services,
    wait_for_leader, wait_until_stable, write_directory)

set_up_case()

def take_snapshots(nodes):
    time.sleep(1)
    for node in nodes:  # The cluster is idle, so each copy is consistent.
        shutil.copytree(node.data_directory, node.name + ".snapshot")

def list_learners(nodes):
    return [member["node"] for replica in wait_for_leader(nodes).list_replicas() for member in replica.get("members", []) if not member["voter"]]

def run_rollbacks():
    *pair, third_node = payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_services(payments)
    wait_until_stable(payments).get_value("update", Key="before-snapshot")
    if IS_CONTROL:
        take_snapshots(pair)
    third_node.stop_process()
    require_condition(wait_until(lambda: list_learners(pair) == [third_node.name], 180, 0.5), f"{third_node.name} is demoted")
    require_condition(measure_commit_delay(pair, "after-demotion", 30) is not None, "two voters commit")
    if not IS_CONTROL:
        take_snapshots(pair)
    third_node.start_process()
    wait_until_stable(payments).get_value("update", Key="after-snapshot")
    time.sleep(1)
    kill_nodes(payments)
    for node in pair:
        node.clear_shared_memory()
        shutil.copytree(node.name + ".snapshot", node.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    start_nodes(pair)
    keys = wait_until(lambda: (leader := find_leader(pair)) and leader.list_keys(2), 30)
    third_node.start_process()
    time.sleep(6)
    log_cli_output("status")
    views = [keys, (leader := find_leader(payments)) and leader.list_keys(2)]
    return (all(view is None or "after-snapshot" in view for view in views), "the instance waits, or View has the row after-snapshot",
            f"Views before and after the third node has returned={views}")

run_case(run_rollbacks)
