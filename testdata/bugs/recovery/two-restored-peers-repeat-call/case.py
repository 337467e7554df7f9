"""A caller and its callee are both restored from backups that were made after a shutdown, while a call was open. Its external charge
and its result have happened since. The control restores only the caller."""
import pathlib, shutil, signal

from harness import IS_CONTROL
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import (
    SINGLE_BOOKING, SINGLE_PAYMENTS, Node, all_nodes, kill_nodes, log_cli_output, run_case, set_up_case, start_nodes, start_services, write_directory)

set_up_case()

def get_database_path(node):
    return node.data_directory / (node.name + ".db")

def run_restores():
    booking, payments = Node("booking-1"), Node("payments-1")
    write_directory([SINGLE_BOOKING, SINGLE_PAYMENTS], all_nodes)
    start_services(all_nodes, "-release", "finishing")
    booking.get_value("submit_and_wait", Key="warm-up")
    payments.stop_process(signal.SIGTERM)
    call_id = booking.get_value("call", Method="workflow", Key="order-1")
    booking.stop_process(signal.SIGTERM)
    for node in all_nodes:
        run_cli_with_tls("backup", "--database", get_database_path(node), node.name + ".backup", directory="").check_returncode()
    start_nodes(all_nodes, "-release", "finishing")
    first_nonce = booking.get_value("wait_for_call", Method="workflow", CallID=call_id)
    kill_nodes(all_nodes)
    for node in [booking] if IS_CONTROL else all_nodes:
        node.data_directory.rename(node.name + ".lost"), node.data_directory.mkdir(), node.clear_shared_memory()
        shutil.copy(node.name + ".backup", get_database_path(node))
    for node in all_nodes:
        node.start_process("-release", "finishing", may_fail=True)
    second_result = booking.send_command("wait_for_call", 15, Method="workflow", CallID=call_id)
    status_exit_status = log_cli_output("status")
    charge_count = len(pathlib.Path("external-charges").read_text().split())
    return (charge_count == 1 and second_result.get("value", first_nonce) == first_nonce, f"one external charge, and no result but {first_nonce}",
            f"{charge_count} external charges; result={second_result}; exit status of `callkernel status`={status_exit_status}")

run_case(run_restores)
