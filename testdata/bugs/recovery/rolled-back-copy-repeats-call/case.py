"""The caller's single copy is rolled back in place, and starts while it is partitioned from the callee that ran its call.
CONTROL=1 omits the partition."""
import shutil, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.network import restore_network
from harness.services.tls_nodes import (
    SINGLE_BOOKING, SINGLE_PAYMENTS, Node, all_nodes, create_nodes, isolate_node, kill_nodes, log_cli_output, run_case, set_up_case, start_nodes,
    start_services, write_directory)

set_up_case()

def run_rollback():
    booking, (first_callee, second_callee) = Node("booking-1"), create_nodes("payments", 2)
    write_directory([SINGLE_BOOKING, SINGLE_PAYMENTS], all_nodes)
    start_services(all_nodes)
    for node in all_nodes:
        require_condition(wait_until(lambda: node.get_value("get_kernel_stats")["mode"] == "active", 20), f"{node.name} is active")
    kill_nodes([first_callee, second_callee])
    time.sleep(1)
    call_id = booking.get_value("call", Key="order-1")
    booking.stop_process()
    shutil.copytree(booking.data_directory, "snapshot")

    start_nodes([first_callee, booking])
    first_nonce = booking.get_value("wait_for_call", CallID=call_id)
    status_before = booking.get_value("get_status", CallID=call_id)
    booking.stop_process()
    shutil.copytree("snapshot", booking.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    if not IS_CONTROL:
        isolate_node(first_callee)
    booking.start_process(may_fail=True)
    status_after = booking.send_command("get_status", CallID=call_id)
    second_callee.start_process()
    second_result = booking.send_command("wait_for_call", 10, CallID=call_id)
    restore_network()
    time.sleep(8)
    log_cli_output("status")
    row_counts = {node.name: node.list_keys().count("order-1") for node in (first_callee, second_callee)}
    has_revision_decreased = status_after.get("value", status_before)["revision"] < status_before["revision"]
    return (sum(row_counts.values()) == 1 and not has_revision_decreased,
            f"one row for order-1; a refusal, or revision >= {status_before['revision']} ({status_before['state']}) and result {first_nonce}",
            f"rows={row_counts}; status after the rollback={status_after}; result={second_result}")

run_case(run_rollback)
