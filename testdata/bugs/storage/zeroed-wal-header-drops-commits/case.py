"""After a power loss, the first sector of a single copy's WAL reads as zeros. CONTROL=1 zeroes a later sector instead."""
import signal

from harness import IS_CONTROL, require_condition
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()
SECTOR_BYTES, ROW_COUNT = 512, 50

def run_damage():
    node = Node("booking-1")
    write_directory([], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row")
    require_condition(node.stop_process(signal.SIGTERM) == 0, "Shutdown merges the WAL")
    node.start_process()
    for index in range(ROW_COUNT):
        node.get_value("update", Key=f"row-{index}")
    node.stop_process(), node.clear_shared_memory()
    with open(node.data_directory / "booking-1.db-wal", "r+b") as wal:
        wal.seek(8 * SECTOR_BYTES if IS_CONTROL else 0), wal.write(bytes(SECTOR_BYTES))
    response = node.send_command("view") if node.start_process(may_fail=True) else {"error": node.read_last_log_line()}
    row_count = len(response.get("value") or [])
    return ("corrupt" in response.get("error", "") or row_count == ROW_COUNT + 1, f"the start fails with corrupt, or {ROW_COUNT + 1} confirmed rows exist",
            response.get("error") or f"row_count={row_count}; exit status of callkernel status={run_cli_with_tls('status').returncode}")

run_case(run_damage)
