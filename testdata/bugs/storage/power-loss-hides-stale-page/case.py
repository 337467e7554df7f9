"""The disk of a single copy loses the write of one page. A power loss then discards its restart proof and its unsynced WAL.
The control omits the power loss."""
import os, pathlib, subprocess

from harness import IS_CONTROL, report_result
from harness.processes import read_log
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NODE = "payments-1"
with Cluster([NODE]) as cluster:
    database_path = cluster.get_database_path(NODE)
    cluster.start_nodes()
    cluster.run_request(NODE, "update", sql="CREATE TABLE accounts AS SELECT 100 AS balance")
    page_number = cluster.run_request(NODE, "view", sql="SELECT rootpage FROM sqlite_schema WHERE name = 'accounts'")[0][0]
    cluster.stop_node(NODE)
    with open(database_path, "r+b", buffering=0) as file:
        page_bytes = int.from_bytes(os.pread(file.fileno(), 2, 16), "big")
        offset = (page_number - 1) * page_bytes
        old_page = os.pread(file.fileno(), page_bytes, offset)
        cluster.start_nodes()
        cluster.run_request(NODE, "update", sql="UPDATE accounts SET balance = 40")
        cluster.stop_node(NODE)
        assert old_page != os.pread(file.fileno(), page_bytes, offset), f"page_number={page_number} was not checkpointed"
        os.pwrite(file.fileno(), old_page, offset)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # The case has its own mount namespace.
        for suffix in ("-wal", "-shm"):
            pathlib.Path(database_path + suffix).unlink(missing_ok=True)
    reply = cluster.send_request(NODE, "view", sql="SELECT balance FROM accounts") if cluster.try_start(NODE) else {"error": read_log(NODE)}
expected = "balance 40, or the error corrupt"
report_result(expected, expected if reply.get("value") == [[40]] or "corrupt" in reply.get("error", "") else reply)
