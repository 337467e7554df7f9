"""Shutdown returns nil, another node reboots 3 s later, and the first disk is deleted after 13 s, which exceeds the documented 10 s.
CONTROL=1 delays the reboot until after the deletion."""
import shutil, signal, time

from harness import IS_CONTROL, log_event, require_condition
from harness.services.tls_nodes import check_commit_without_force, dns_records, run_case, set_up_case, start_dns_payments

set_up_case()

def reboot_node(node):
    node.stop_process(), node.clear_shared_memory(), node.start_process()

def run_removal():
    nodes, leader = start_dns_payments()
    removed, rebooted = [node for node in nodes if node is not leader]
    if removed.stop_process(signal.SIGTERM) != 0:
        require_condition("replicas_needed" in removed.read_last_log_line(), f"Shutdown fails only with replicas_needed: {removed.read_last_log_line()}")
        return True, "Shutdown returns ErrReplicasNeeded, or the remaining nodes commit", removed.read_last_log_line()
    log_event(f"Shutdown of {removed.name} returned nil")
    dns_records["payments"] = [leader, rebooted]
    time.sleep(3)
    if not IS_CONTROL:
        reboot_node(rebooted)
    time.sleep(10)
    shutil.rmtree(removed.data_directory)
    if IS_CONTROL:
        reboot_node(rebooted)
    return check_commit_without_force(nodes)

run_case(run_removal)
