"""A single copy is shut down, and its host reboots while one of its callers is down. The control keeps that caller running."""
from cluster import *

def run_reboot():
    payments, booking, audit = Node("payments-1"), Node("booking-1"), Node("audit-1")
    write_directory([], all_nodes)
    start_nodes(all_nodes)
    for caller in (booking, audit):
        caller.get_value("submit_and_wait", Key="before")
    if not IS_CONTROL:
        audit.stop_process(signal.SIGTERM)
    payments.stop_process(signal.SIGTERM), payments.clear_shared_memory(), payments.start_process()
    response = booking.send_command("submit_and_wait", 25, Key="after")
    log_cli_output("status")
    return "value" in response, "the intact instance runs the call of booking-1 within 25 s", response

run_case(run_reboot)
