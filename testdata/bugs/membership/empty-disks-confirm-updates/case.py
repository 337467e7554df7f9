"""All three nodes start on empty data directories while their only peer is down. CONTROL=1 keeps that peer running."""
import os, shutil, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.directory import require_init
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, create_nodes, find_leader, init_all_services, kill_nodes, log_cli_output, run_case, set_up_case,
    start_nodes, wait_for_leader, wait_until_stable, write_directory)

set_up_case()

def run_empty_disks():
    payments, booking = create_nodes("payments", 3), Node("booking-1")
    require_init(), write_directory([LISTED_PAYMENTS, SINGLE_BOOKING], all_nodes)
    start_nodes(all_nodes), init_all_services()
    wait_until_stable(payments).get_value("update", Key="original-row")
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="original-call"))
    kill_nodes(payments if IS_CONTROL else all_nodes)
    for node in payments:
        node.data_directory.rename(node.name + ".volume")
    start_nodes(payments)
    viewed_keys, update_response = None, {"error": "no node runs the instance"}
    if wait_until(lambda: find_leader(payments), 15):
        time.sleep(4)
        leader = wait_for_leader(payments)
        viewed_keys, update_response = leader.list_keys(), leader.send_command("update", Key="row-on-empty-disks")
        log_event(f"mode={leader.get_value('get_kernel_stats')['mode']} CheckReady={[node.send_command('check_ready') for node in payments]}")
    log_cli_output("status", "--service", "payments")
    kill_nodes(payments)
    for node in payments:
        shutil.rmtree(node.data_directory), os.rename(node.name + ".volume", node.data_directory)
    start_nodes([node for node in all_nodes if not node.is_running()])
    final_keys = require_condition(wait_until_stable(payments).list_keys(), "View succeeds on the original disks")
    is_commit_lost = "value" in update_response and "row-on-empty-disks" not in final_keys
    return (viewed_keys != [] and not is_commit_lost, "on the empty disks, View and Update wait or fail; no confirmed row is missing afterwards",
            f"View on the empty disks={viewed_keys}; Update={update_response}; rows after the original disks returned={final_keys}")

run_case(run_empty_disks)
