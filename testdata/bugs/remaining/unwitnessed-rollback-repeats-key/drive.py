"""A single copy runs a Submit while its only peer is down. Its volume is rolled back, its host reboots, and the peer returns.
In the control the peer runs, and makes a call after the Submit."""
from cluster import *

def run_rollback():
    booking, payments = Node("booking-1"), Node("payments-1")
    write_directory([], all_nodes)
    start_nodes(all_nodes)
    booking.get_value("submit_and_wait", Key="order-0")
    payments.stop_process()
    shutil.copytree(payments.data_directory, "snapshot")
    if not IS_CONTROL:
        booking.stop_process()

    payments.start_process()
    first_nonce = payments.get_value("submit_and_wait", Key="order-1")
    if IS_CONTROL:
        booking.get_value("submit_and_wait", Key="order-2")
    payments.stop_process(), payments.clear_shared_memory()
    shutil.copytree("snapshot", payments.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    if not IS_CONTROL:
        booking.start_process()
    payments.start_process(may_fail=True)
    response = payments.send_command("submit_and_wait", 30, Key="order-1")
    log_cli_output("status")
    return response.get("value", first_nonce) == first_nonce, f"an error, or the result {first_nonce}", f"response={response}"

run_case(run_rollback)
