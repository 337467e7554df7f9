"""One bit of the last commit in a sole voter's replication log is flipped, and its host reboots. The control keeps the restart proof."""
import time

from harness import IS_CONTROL, require_condition
from harness.processes import read_log
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, log_cli_output, run_case, set_up_case, write_directory

set_up_case()

def run_damage():
    node = Node("payments-1")
    write_directory([LISTED_PAYMENTS], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row"), time.sleep(2), node.get_value("update", Key="last-row")
    node.stop_process()
    log_path, content, _, _ = node.find_last_commit(b"last-row")
    content[content.rindex(b"last-row")] ^= 1
    log_path.write_bytes(content)
    if not IS_CONTROL:
        node.clear_shared_memory()
    expected = "OpenNode or View fails with corrupt, or both confirmed rows exist"
    if not node.start_process(may_fail=True):
        require_condition("corrupt" in node.read_last_log_line(), f"OpenNode fails only with corrupt: {node.read_last_log_line()}")
        return True, expected, node.read_last_log_line()
    keys, status_exit_status = node.list_keys(10), log_cli_output("status")
    warnings = [line for line in read_log("payments-1").splitlines() if " WARN " in line or " ERROR " in line]
    return keys in (None, ["first-row", "last-row"]), expected, f"rows={keys}; exit status of `callkernel status`={status_exit_status}; warnings={warnings}"

run_case(run_damage)
