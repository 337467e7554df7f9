"""A service grows from two nodes to three. The first two disks are rolled back to snapshots from before that, and their hosts reboot
while the third node, which has later commits, is down. The control takes the snapshots after the growth."""
import shutil, time

from harness import IS_CONTROL, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, find_leader, kill_nodes, log_cli_output, run_case, set_up_case, start_nodes, start_services, wait_for_leader,
    wait_until_stable, write_directory)

set_up_case()

def take_snapshots(nodes):
    time.sleep(1)
    for node in nodes:  # The cluster is idle, so each copy is consistent.
        shutil.copytree(node.data_directory, node.name + ".snapshot")

def run_rollbacks():
    *restored_nodes, intact_node = payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], restored_nodes)
    start_services(restored_nodes)
    wait_until_stable(restored_nodes, 2).get_value("update", Key="before-snapshot")
    if not IS_CONTROL:
        take_snapshots(restored_nodes)
    write_directory([LISTED_PAYMENTS], payments)
    for node in payments:
        node.get_value("reload_directory") if node.is_running() else node.start_process()
    wait_until_stable(payments)
    if IS_CONTROL:
        take_snapshots(restored_nodes)
    wait_for_leader(payments).get_value("update", Key="after-snapshot")
    time.sleep(1)
    kill_nodes(payments)
    for node in restored_nodes:
        node.clear_shared_memory()
        shutil.copytree(node.name + ".snapshot", node.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    start_nodes(restored_nodes)
    keys = wait_until(lambda: (leader := find_leader(restored_nodes)) and leader.list_keys(2), 12)
    intact_node.start_process()
    time.sleep(6)
    log_cli_output("status")
    views = [keys, (leader := find_leader(payments)) and leader.list_keys(2)]
    return (all(view is None or "after-snapshot" in view for view in views), "the instance waits, or View has the row after-snapshot",
            f"Views before and after the third node has returned={views}")

run_case(run_rollbacks)
