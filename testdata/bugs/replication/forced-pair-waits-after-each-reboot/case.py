"""One host of three is lost, and `callkernel force` continues the instance on the other two. Both then shut down cleanly and reboot,
while the lost node is still listed. That equals a rollback to before the third node has returned (docs/guarantees.md), so they must wait, and
continue once the node is replaced. The control keeps their restart proofs in that second restart."""
import shutil, signal

from harness import IS_CONTROL, require_condition, wait_until
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, check_wait_until, create_nodes, kill_nodes, measure_commit_delay, run_case, set_up_case, start_nodes, start_services, wait_for_leader,
    wait_until_stable, write_directory)

set_up_case()

def restart_nodes(nodes, clears_proofs):
    for node in nodes if clears_proofs else []:
        node.clear_shared_memory()
    start_nodes(nodes)

def run_reboots():
    *pair, lost_node = payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_services(payments)
    wait_until_stable(payments).get_value("update", Key="before-force")
    kill_nodes(payments)
    restart_nodes(pair, True)
    require_condition(wait_until(lambda: run_cli_with_tls("force", "payments.0", "--yes", "--timeout", "15s").returncode == 0, 30, 1), "force succeeds")
    wait_for_leader(pair, 2)
    require_condition(measure_commit_delay(pair, "after-force", 20) is not None, "the forced instance commits")
    for node in pair:
        node.stop_process(signal.SIGTERM)
    restart_nodes(pair, not IS_CONTROL)
    def replace_lost_node():
        shutil.rmtree(lost_node.data_directory), restart_nodes([lost_node], True)
    if IS_CONTROL:
        replace_lost_node()
        wait_until_stable(payments)
    return check_wait_until(payments, (lambda: None) if IS_CONTROL else replace_lost_node, "needs all 3 copies", ["before-force", "after-force"], 20)

run_case(run_reboots)
