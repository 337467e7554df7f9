"""Creates two histories of one group, each with three voters and confirmed commits, and then repairs the network.

FORK=growth starts from a service of one node, which journal/bugs/a19 lists as remaining, so the histories have different GrowthIDs.
The control keeps the old image stopped during the partition."""
import os, shutil, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.network import partition_hosts, restore_network
from harness.services.tls_nodes import (
    DNS_PAYMENTS, Node, copy_locks, create_nodes, dns_records, find_leader, kill_nodes, log_cli_output, measure_commit_delay, run_case, set_up_case,
    start_nodes, start_services, wait_for_leader, wait_until_stable, write_directory)

set_up_case()
IS_FIRST_GROWTH = os.environ.get("FORK") == "growth"

def set_replica_count(nodes, replica_count, path="directory.json"):
    write_directory([{**DNS_PAYMENTS, "replicas": replica_count}], [], path)
    for node in nodes:
        node.get_value("reload_directory")

def read_views(nodes):
    return {node.name: keys for node in nodes if find_leader([node]) and (keys := node.list_keys(1)) is not None}

def run_fork():
    payments = create_nodes("payments", 5)
    founders = dns_records["payments"] = payments[:1] if IS_FIRST_GROWTH else payments
    set_replica_count([], 1 if IS_FIRST_GROWTH else 3), set_replica_count([], 1, "old-directory.json")
    start_services(founders), copy_locks("old-directory.json")
    set_replica_count(founders, 1)
    restored = wait_until_stable(founders, 1)
    restored.get_value("update", Key="before-image")
    restored.stop_process(), shutil.copytree(restored.data_directory, "image"), restored.start_process()
    dns_records["payments"] = payments
    start_nodes(payments[len(founders):])
    set_replica_count(payments, 3)
    wait_until_stable(payments).get_value("update", Key="on-three-copies")

    voters = [node for node in payments if node is not restored and any(replica["has_data"] for replica in node.list_replicas())]
    image_side = [node for node in payments if node not in voters]
    for node in image_side:
        node.stop_process(), node.clear_shared_memory(), shutil.rmtree(node.data_directory)
    if len(image_side) < 3:
        image_side.append(Node("payments-6")), payments.append(image_side[-1])
    restored.restore_disk_image("image")
    require_condition(measure_commit_delay(voters, "on-majority", 20) is not None, "the real voters commit")
    partition_hosts(image_side, voters)
    dns_records.update({("payments", node.address): image_side for node in image_side})  # DNS omits the unreachable nodes.
    start_nodes([node for node in image_side if node is not restored or not IS_CONTROL], "-directory", "old-directory.json")
    confirmed_keys = {"before-image", "on-three-copies", "on-majority"}
    if measure_commit_delay(image_side, "on-image", 8) is not None:
        confirmed_keys.add("on-image")
        set_replica_count(image_side, 3, "old-directory.json")
        wait_for_leader(image_side, 3)
    dns_records.update({("payments", node.address): payments for node in image_side})
    restore_network()
    if IS_CONTROL:
        restored.start_process("-directory", "old-directory.json")
    time.sleep(8)
    if not read_views(payments):
        log_event("the stop has held so far; restarting the nodes of the image in a second partition")
        partition_hosts(image_side, voters)
        kill_nodes(image_side), start_nodes(image_side, "-directory", "old-directory.json")
    views = wait_until(lambda: read_views(payments), 8)
    log_cli_output("status")
    log_event(f"nodes that confirm an Update: {[node.name for node in payments if node.name in views and 'value' in node.send_command('update', 1, Key='after')]}")
    return (all(confirmed_keys <= set(keys) for keys in views.values()),
            f"the instance stops, or each View has the confirmed rows {sorted(confirmed_keys)}", f"Views by node: {views}")

run_case(run_fork)
