"""The volume of a single copy moves from host A to host B. It is then rolled back, and starts on host A again while the callee that ran its
call is down. A host is represented by the content of its /dev/shm. With CONTROL=1, the last start is on a third host."""
import shutil, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.tls_nodes import (
    SINGLE_BOOKING, SINGLE_PAYMENTS, Node, all_nodes, create_nodes, kill_nodes, run_case, set_up_case, start_nodes, start_services, write_directory)

set_up_case()

def run_rollback():
    booking, (first_callee, second_callee) = Node("booking-1"), create_nodes("payments", 2)
    write_directory([SINGLE_BOOKING, SINGLE_PAYMENTS], all_nodes)

    def wait_until_active():
        for node in all_nodes:
            require_condition(wait_until(lambda: node.get_value("get_kernel_stats")["mode"] == "active", 20), f"{node.name} is active")

    start_services(all_nodes), wait_until_active()
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-0"))
    booking.stop_process()
    shutil.copytree(booking.shm_directory, "host-a-shm")
    booking.clear_shared_memory()

    booking.start_process(), wait_until_active()
    kill_nodes([first_callee, second_callee])
    time.sleep(1)
    call_id = booking.get_value("call", Key="order-1")
    booking.stop_process()
    shutil.copytree(booking.data_directory, "snapshot")
    start_nodes([first_callee, booking])
    first_nonce = booking.get_value("wait_for_call", CallID=call_id)
    booking.stop_process(), booking.clear_shared_memory()

    shutil.copytree("snapshot", booking.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    if not IS_CONTROL:
        shutil.copytree("host-a-shm", booking.shm_directory, dirs_exist_ok=True)
    kill_nodes([first_callee])
    booking.start_process(may_fail=True), second_callee.start_process()
    second_result = booking.send_command("wait_for_call", 12, CallID=call_id)
    first_callee.start_process()
    row_counts = {node.name: (node.list_keys(10) or []).count("order-1") for node in (first_callee, second_callee)}
    return sum(row_counts.values()) == 1, f"one row for order-1, and no result but {first_nonce}", f"rows={row_counts}; result={second_result}"

run_case(run_rollback)
