"""An operator forces an instance on its only reachable node, which commits and then goes down. Another node returns, and the operator
forces the instance again. All nodes return in the end. The control omits the second force."""
import time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, find_leader, kill_nodes, log_cli_output, measure_commit_delay, run_case, set_up_case, start_nodes, start_services,
    wait_until_stable, write_directory)

set_up_case()

def force_instance():
    return log_cli_output("force", "payments.0", "--yes", "--timeout", "15s")

def run_forces():
    payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_services(payments)
    first = wait_until_stable(payments)
    first.get_value("update", Key="before")
    second, third = (node for node in payments if node is not first)
    time.sleep(1)
    kill_nodes([second, third])
    time.sleep(3)
    require_condition(wait_until(lambda: force_instance() == 0, 20, 1), "force succeeds once the leader has noticed the loss")
    require_condition(measure_commit_delay([first], "on-first", 15) is not None, "the first forced node commits")
    confirmed_keys = {"before", "on-first"}
    first.stop_process(), second.start_process()
    time.sleep(2)
    log_cli_output("status")
    if not IS_CONTROL and force_instance() == 0 and measure_commit_delay([second], "on-second", 10) is not None:
        confirmed_keys.add("on-second")
    start_nodes([first, third])
    time.sleep(12)
    views = {node.name: keys for node in payments if find_leader([node]) and (keys := node.list_keys(2)) is not None}
    status_exit_status = log_cli_output("status")
    return (all(confirmed_keys <= set(keys) for keys in views.values()), f"the instance stops, or each View has {sorted(confirmed_keys)}",
            f"Views by node={views}; exit status of `callkernel status`={status_exit_status}")

run_case(run_forces)
