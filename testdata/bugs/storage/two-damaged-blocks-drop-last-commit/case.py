"""A single copy loses power, and with it the unsynced WAL. Its last commit has several blocks in the log, and one bit is flipped in each of two.
CONTROL=1 damages none. WRITES_ZEROS=1 zeroes all blocks of that commit instead."""
import os, time

from harness import IS_CONTROL, require_condition
from harness.disks import BLOCK_BYTES
from harness.services.tls_nodes import SINGLE_BOOKING, Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()

def run_damage():
    node, last_key = Node("booking-1"), "last-row" + os.urandom(3 * BLOCK_BYTES).hex()
    write_directory([SINGLE_BOOKING], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row"), time.sleep(2), node.get_value("update", Key=last_key)
    node.stop_process(), node.clear_shared_memory()
    (node.data_directory / "booking-1.db-wal").unlink()
    log_path, content, start, end = node.find_last_commit(last_key[-32:].encode())
    require_condition(end - start > BLOCK_BYTES, "the commit has two blocks")
    if IS_CONTROL:
        pass
    elif os.environ.get("WRITES_ZEROS") == "1":
        content[start:end] = bytes(end - start)
    else:
        content[start + 100] ^= 1
        content[start + BLOCK_BYTES] ^= 1
    log_path.write_bytes(content)
    response = node.send_command("view") if node.start_process(may_fail=True) else {"error": node.read_last_log_line()}
    keys = [row["key"] for row in response.get("value", [])]
    return ("corrupt" in response.get("error", "") or keys == ["first-row", last_key], "the start fails with corrupt, or both confirmed rows exist",
            response.get("error", f"rows={[key[:9] for key in keys]}"))

run_case(run_damage)
