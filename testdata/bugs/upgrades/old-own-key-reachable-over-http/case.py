"""Under 0579392, the service submits a call with a custom codec whose idempotency key is an http: URL. After the upgrade, the HTTP
client "partner" reads and cancels it. In the control the new release stores the call."""
import os, shutil

from harness import IS_CONTROL, report_result
from harness.directory import require_init, write_lock
from harness.services.gateway import Cluster, set_up_case

set_up_case(old_revision="0579392")

with Cluster() as cluster:
    os.rename("bin/service", "bin/new-service")
    shutil.copy("bin/new-service" if IS_CONTROL else "bin/old-service", "bin/service")
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit", key="http://erp.example/orders/18")["value"]
    os.rename("bin/new-service", "bin/service")
    if not IS_CONTROL:
        write_lock("booking", "node-1", 1), require_init()
    for node in cluster.nodes:  # 0579392 cannot run beside the checkout.
        cluster.kill_node(node)
    cluster.start_nodes()
    read_answer = cluster.send_request("node-2", "GET", f"/calls/{call_id}", client="partner")
    cancel_answer = cluster.send_request("node-3", "POST", f"/calls/{call_id}/cancel?wait=5s", client="partner")
    print(f"read: {read_answer}\ncancel: {cancel_answer}")
report_result("read 404, cancel 404", f"read {read_answer[0]}, cancel {cancel_answer[0]}")
