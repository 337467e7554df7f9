"""The caller's single copy is rolled back to a time before it met the callee that ran its call, and starts while that callee is
unreachable. The control takes the snapshot after the two have met."""
import shutil, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.network import restore_network
from harness.services.tls_nodes import Node, all_nodes, create_nodes, isolate_node, kill_nodes, run_case, set_up_case, start_nodes, write_directory

set_up_case()

def wait_until_active(nodes):
    for node in nodes:
        require_condition(wait_until(lambda: node.get_value("get_kernel_stats")["mode"] == "active", 20), f"{node.name} is active")

def run_rollback():
    booking, (old_callee, new_callee) = Node("booking-1"), create_nodes("payments", 2)
    services, founders = [{"name": "payments", "replicas": 1}], all_nodes if IS_CONTROL else [booking, old_callee]
    write_directory(services, founders)
    start_nodes(founders), wait_until_active(founders)
    kill_nodes(founders[1:])
    time.sleep(1)
    call_id = booking.get_value("call", Key="order-1")
    booking.stop_process()
    shutil.copytree(booking.data_directory, "snapshot")

    write_directory(services, all_nodes)
    start_nodes([new_callee, booking])
    first_nonce = booking.get_value("wait_for_call", CallID=call_id)
    booking.stop_process(), booking.clear_shared_memory()
    shutil.copytree("snapshot", booking.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    isolate_node(new_callee)
    booking.start_process(may_fail=True), old_callee.start_process()
    second_result = booking.send_command("wait_for_call", 12, CallID=call_id)
    restore_network()
    row_counts = {node.name: (node.list_keys(10) or []).count("order-1") for node in (old_callee, new_callee)}
    return sum(row_counts.values()) == 1, f"one row for order-1, and no result but {first_nonce}", f"rows={row_counts}; result={second_result}"

run_case(run_rollback)
