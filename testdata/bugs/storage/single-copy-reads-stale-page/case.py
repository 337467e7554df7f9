"""The disk of a single copy returns the previous version of one page, as after a lost write. The control leaves the file unchanged."""
import os

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NODE = "payments-1"
with Cluster([NODE]) as cluster:
    cluster.start_nodes()
    cluster.run_request(NODE, "update", sql="CREATE TABLE accounts AS SELECT 100 AS balance")
    page_number = cluster.run_request(NODE, "view", sql="SELECT rootpage FROM sqlite_schema WHERE name = 'accounts'")[0][0]
    cluster.stop_node(NODE)
    with open(cluster.get_database_path(NODE), "r+b", buffering=0) as file:
        page_bytes = int.from_bytes(os.pread(file.fileno(), 2, 16), "big")
        offset = (page_number - 1) * page_bytes
        old_page = os.pread(file.fileno(), page_bytes, offset)
        cluster.start_nodes()
        cluster.run_request(NODE, "update", sql="UPDATE accounts SET balance = 40")
        cluster.stop_node(NODE)
        assert old_page != os.pread(file.fileno(), page_bytes, offset), f"page_number={page_number} was not checkpointed"
        if not IS_CONTROL:
            os.pwrite(file.fileno(), old_page, offset)
    reply = cluster.send_request(NODE, "view", sql="SELECT balance FROM accounts") if cluster.try_start(NODE) else {}
expected = "balance 40, or an error"
report_result(expected, expected if reply.get("value", [[40]]) == [[40]] else f"balance {reply['value'][0][0]}")
