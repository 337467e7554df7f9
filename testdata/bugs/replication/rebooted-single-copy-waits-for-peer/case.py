"""A single copy is shut down, and its host reboots while one of its callers is down. That equals a rollback which only the silent caller could
reveal (docs/guarantees.md). So a service of one node must be refused, and with `replicas: 1` it must wait for `callkernel confirm`.
The control keeps that caller running."""
import signal

from harness import IS_CONTROL
from harness.cli import run_cli_with_tls
from harness.processes import read_log
from harness.services.tls_nodes import Node, all_nodes, is_single_copy_refused, log_cli_output, run_case, set_up_case, start_services, write_directory

set_up_case()

def run_reboot():
    is_refused = is_single_copy_refused()
    payments, booking, audit = Node("payments-1"), Node("booking-1"), Node("audit-1")
    write_directory([{"name": node.service, "replicas": 1} for node in all_nodes], all_nodes)
    start_services(all_nodes)
    for caller in (booking, audit):
        caller.get_value("submit_and_wait", Key="before-" + caller.name)
    if not IS_CONTROL:
        audit.stop_process(signal.SIGTERM)
    payments.stop_process(signal.SIGTERM), payments.clear_shared_memory(), payments.start_process()
    waits = "value" not in booking.send_command("submit_and_wait", 25, Key="after")
    advises = "callkernel confirm" in run_cli_with_tls("status").stdout + read_log("payments-1")
    if waits:
        log_cli_output("confirm", "payments-1")
    actual = {"is_single_copy_refused": is_refused, "waits": waits, "advises": advises,
              "continues": "value" in booking.send_command("submit_and_wait", 25, Key="after")}
    expected = {"is_single_copy_refused": True, "waits": not IS_CONTROL, "advises": not IS_CONTROL, "continues": True}
    return actual == expected, expected, actual

run_case(run_reboot)
