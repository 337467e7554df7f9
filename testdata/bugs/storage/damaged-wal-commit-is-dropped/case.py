"""One bit of a single copy's last commit is flipped in its WAL and in its log after a power loss. CONTROL=1 damages only the WAL."""
import time

from harness import IS_CONTROL
from harness.services.tls_nodes import SINGLE_BOOKING, Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()

def run_damage():
    node = Node("booking-1")
    write_directory([SINGLE_BOOKING], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row"), time.sleep(2), node.get_value("update", Key="last-row")
    node.stop_process(), node.clear_shared_memory()
    log_path = node.find_last_commit(b"last-row")[0]
    for path in [node.data_directory / "booking-1.db-wal"] + [log_path] * (not IS_CONTROL):
        content = bytearray(path.read_bytes())
        content[content.rindex(b"last-row")] ^= 1
        path.write_bytes(content)
    response = node.send_command("view") if node.start_process(may_fail=True) else {"error": node.read_last_log_line()}
    keys = [row["key"] for row in response.get("value", [])]
    return ("corrupt" in response.get("error", "") or keys == ["first-row", "last-row"], "the start fails with corrupt, or both confirmed rows exist",
            response.get("error", f"rows={keys}"))

run_case(run_damage)
