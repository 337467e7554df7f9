"""A service from DNS grows from two replicas to three. The first two disks are rolled back to snapshots from before that, and their hosts
reboot while the third node is down. DNS no longer lists it. The control takes the snapshots after the growth."""
import shutil, time

from harness import IS_CONTROL, wait_until
from harness.services.tls_nodes import (
    DNS_PAYMENTS, create_nodes, dns_records, find_leader, kill_nodes, run_case, set_up_case, start_nodes, start_services, wait_for_leader,
    wait_until_stable, write_directory)

set_up_case()

def take_snapshots(nodes):
    time.sleep(1)
    for node in nodes:  # The cluster is idle, so each copy is consistent.
        shutil.copytree(node.data_directory, node.name + ".snapshot")

def run_rollbacks():
    *pair, third_node = payments = create_nodes("payments", 3)
    dns_records["payments"] = pair
    write_directory([{**DNS_PAYMENTS, "replicas": 2}], [])
    start_services(pair)
    wait_until_stable(pair, 2).get_value("update", Key="before-snapshot")
    if not IS_CONTROL:
        take_snapshots(pair)
    dns_records["payments"] = payments
    write_directory([{**DNS_PAYMENTS, "replicas": 3}], [])
    for node in payments:
        node.get_value("reload_directory") if node.is_running() else node.start_process()
    wait_until_stable(payments)
    if IS_CONTROL:
        take_snapshots(pair)
    wait_for_leader(payments).get_value("update", Key="after-snapshot")
    time.sleep(1)
    kill_nodes(payments)
    dns_records["payments"] = pair
    for node in pair:
        node.clear_shared_memory()
        shutil.copytree(node.name + ".snapshot", node.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    start_nodes(pair)
    keys = wait_until(lambda: (leader := find_leader(pair)) and leader.list_keys(2), 12)
    return not keys or "after-snapshot" in keys, "the instance waits, or View has the row after-snapshot", f"View={keys}"

run_case(run_rollbacks)
