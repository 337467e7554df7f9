"""Three nodes with the default settings. A follower's disk image is taken while the third node is unreachable and has lost its vote.
Later all three vote again, and the follower returns with that image. The control takes the image while all three vote."""
import os, shutil, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.network import restore_network
from harness.processes import read_log
from harness.services.tls_nodes import (
    find_leader, isolate_node, log_cli_output, measure_commit_delay, run_case, set_up_case, start_dns_payments, wait_for_leader)

set_up_case()

def count_log_lines(node, text):
    return read_log(node.name).count(text)

def list_fork_reporters(nodes):
    return [node.name for node in nodes if count_log_lines(node, "two histories")]

def run_old_disk():
    nodes, leader = start_dns_payments()
    restored, unreachable = (node for node in nodes if node is not leader)
    if not IS_CONTROL:
        isolate_node(unreachable)
        time.sleep(2)  # Exceeds the timeout of 1 s after which a voter is silent.
    restored.send_command("shutdown_for_restart", 20)  # Demotes the silent voter at once, instead of after 60 s.
    restored.stop_process(), shutil.copytree(restored.data_directory, "image"), restored.start_process()
    restore_network()
    wait_for_leader(nodes, 3)
    for _ in range(3):  # The leader trims its log after a rotation, which takes 4 MiB and 5 s.
        for _ in range(10):
            require_condition(measure_commit_delay(nodes, os.urandom(1 << 19).hex(), 20) is not None, "the instance commits")
        time.sleep(3)
    restored.stop_process(), restored.clear_shared_memory()
    shutil.rmtree(restored.data_directory), os.rename("image", restored.data_directory)
    require_condition(measure_commit_delay(nodes, "without-follower", 20) is not None, "the two intact nodes commit")
    snapshot_count = count_log_lines(restored, "snapshot is installed")
    restored.start_process()
    log_event(f"{restored.name} has started with the image")
    wait_until(lambda: list_fork_reporters(nodes) or count_log_lines(restored, "snapshot is installed") > snapshot_count, 15)
    if fork_reporters := list_fork_reporters(nodes):
        wait_until(lambda: not find_leader(nodes), 5)
    commit_delay = measure_commit_delay(nodes, "after", int(os.environ.get("COMMIT_TIMEOUT", "10")))
    log_cli_output("status")
    return (not fork_reporters and commit_delay is not None, "the old replica catches up, and the instance keeps committing",
            f"nodes that report two histories={fork_reporters}; seconds until a commit={commit_delay}")

run_case(run_old_disk)
