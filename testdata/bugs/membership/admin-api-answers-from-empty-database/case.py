"""payments-1 has an open and a failed call, and restarts without its volume while its only peer is down. The control keeps the volume."""
import os

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.cli import run_cli_with_tls
from harness.directory import require_init
from harness.services.tls_nodes import SINGLE_BOOKING, Node, all_nodes, init_all_services, kill_nodes, run_case, set_up_case, start_nodes, write_directory

set_up_case()

def run_admin_commands():
    payments, booking = Node("payments-1"), Node("booking-1")
    require_init(), write_directory([{"name": "payments", "replicas": 1}, SINGLE_BOOKING], all_nodes)
    start_nodes(all_nodes), init_all_services()
    booking.get_value("submit_and_wait", Key="charge")
    open_id, failed_id = (payments.get_value("submit", Key=method, Method=method) for method in ("hold", "decline"))
    require_condition(wait_until(lambda: payments.get_value("list_redrivable_calls"), 20), "the call fails")
    kill_nodes(all_nodes)
    if not IS_CONTROL:
        os.rename(payments.data_directory, "unmounted")
    payments.start_process()
    require_condition(wait_until(lambda: "value" in payments.send_command("check_ready") or "replica of" in payments.get_stats().get("problem", ""), 20),
                      "the node is ready, or reports the missing replica")
    wrong_answers = []
    for call_id, command in ((open_id, "calls list"), (failed_id, "calls list --state failed"), (open_id, f"calls show {open_id}"),
                             (open_id, f"cancel {open_id}"), (failed_id, "redrive --method payments.decline --yes")):
        result = run_cli_with_tls(*command.split(), "-s", "payments", "--timeout", "4s")
        log_event(f"{command}: exit status {result.returncode}: {result.stdout[:200]!r}")
        if "unknown_call" in result.stdout or result.returncode == 0 and call_id not in result.stdout:
            wrong_answers.append(command)
    return not wrong_answers, "each command finds its call or reports that the instance cannot answer", f"commands that deny the call: {wrong_answers}"

run_case(run_admin_commands)
