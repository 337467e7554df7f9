"""One bit of the last batch of a sole voter's replication log is flipped, and its host reboots. The control keeps the restart proof."""
from cluster import *

BATCH_MAGIC, MAGIC_OFFSET, BLOCK_BYTES = b"\xc7LOG", 32, 4096  # See "Formats" in docs/replication.md.

def run_damage():
    node = Node("payments-1")
    write_directory([LISTED_PAYMENTS], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row"), time.sleep(2), node.get_value("update", Key="last-row")
    node.stop_process()
    log_path = require_condition(next((path for path in node.data_directory.rglob("log-[01]") if b"last-row" in path.read_bytes()), None), "a log has the row")
    content = bytearray(log_path.read_bytes())
    row_offset = content.rindex(b"last-row")
    batch_offset = max(offset for offset in range(0, len(content), BLOCK_BYTES) if content.startswith(BATCH_MAGIC, offset + MAGIC_OFFSET))
    require_condition(batch_offset < row_offset, "the last batch has the row")
    content[row_offset] ^= 1
    log_path.write_bytes(content)
    if not IS_CONTROL:
        node.clear_shared_memory()
    expected = "OpenNode or View fails with corrupt, or both confirmed rows exist"
    if not node.start_process(may_fail=True):
        require_condition("corrupt" in node.read_last_log_line(), f"OpenNode fails only with corrupt: {node.read_last_log_line()}")
        return True, expected, node.read_last_log_line()
    keys, status_exit_status = node.list_keys(10), log_cli_output("status")
    warnings = [line for line in pathlib.Path("payments-1.log").read_text().splitlines() if " WARN " in line or " ERROR " in line]
    return keys in (None, ["first-row", "last-row"]), expected, f"rows={keys}; exit status of `callkernel status`={status_exit_status}; warnings={warnings}"

run_case(run_damage)
