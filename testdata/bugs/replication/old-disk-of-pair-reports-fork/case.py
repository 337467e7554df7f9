"""A service grows from two nodes to three. One follower then returns with a disk image from the time of two nodes, and needs a snapshot.
The other two nodes are intact, and there is only one history. The control takes the image after the growth."""
import os, shutil, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.processes import read_log
from harness.services.tls_nodes import (
    DNS_PAYMENTS, create_nodes, dns_records, find_leader, log_cli_output, measure_commit_delay, run_case, set_up_case, start_services, wait_until_stable,
    write_directory)

set_up_case()

def commit_rows(nodes, row_count):
    """The keys are large, so that the leader trims its log."""
    for _ in range(row_count):
        require_condition(measure_commit_delay(nodes, os.urandom(1 << 19).hex(), 20) is not None, "the instance commits")

def take_image(node, nodes):
    node.stop_process(), shutil.copytree(node.data_directory, "image"), node.start_process()
    wait_until_stable(nodes, len(nodes))

def count_snapshots(node):
    return read_log(node.name).count("snapshot is installed")

def list_fork_reporters(nodes):
    return [node.name for node in nodes if "two histories" in read_log(node.name)]

def run_old_disk():
    nodes = create_nodes("payments", 3)
    pair = dns_records["payments"] = nodes[:2]
    write_directory([{**DNS_PAYMENTS, "replicas": 2}], [])
    start_services(pair)
    leader = wait_until_stable(pair, 2)
    leader.get_value("update", Key="before")
    restored = next(node for node in pair if node is not leader)
    if not IS_CONTROL:
        take_image(restored, pair)
    dns_records["payments"] = nodes
    write_directory([{**DNS_PAYMENTS, "replicas": 3}], [])
    for node in pair:
        node.get_value("reload_directory")
    nodes[2].start_process()
    wait_until_stable(nodes, 3)
    if IS_CONTROL:
        take_image(restored, nodes)
    for _ in range(3):  # The log rotates at most every 5 s.
        commit_rows(nodes, 10), time.sleep(3)
    restored.stop_process(), restored.clear_shared_memory()
    shutil.rmtree(restored.data_directory), os.rename("image", restored.data_directory)
    require_condition(measure_commit_delay(nodes, "without-follower", 20) is not None, "the two intact nodes commit")
    snapshot_count = count_snapshots(restored)
    restored.start_process()
    log_event(f"{restored.name} has started with the image")
    wait_until(lambda: list_fork_reporters(nodes) or count_snapshots(restored) > snapshot_count, 15)
    if fork_reporters := list_fork_reporters(nodes):
        wait_until(lambda: not find_leader(nodes), 5)
    commit_delay = measure_commit_delay(nodes, "after", int(os.environ.get("COMMIT_TIMEOUT", "10")))
    log_cli_output("status")
    return (not fork_reporters and commit_delay is not None, "the old replica catches up, and the instance keeps committing",
            f"nodes that report two histories={fork_reporters}; seconds until a commit={commit_delay}")

run_case(run_old_disk)
