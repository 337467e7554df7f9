"""Under 0579392, the service submits a call with a custom codec whose idempotency key is an http: URL. After the upgrade, the HTTP
client "partner" reads and cancels it. In the control the new release stores the call."""
import os, shutil
from cluster import IS_CONTROL, Cluster, report_result

with Cluster() as cluster:
    os.rename("bookingnode", "new-bookingnode")
    shutil.copy("new-bookingnode" if IS_CONTROL else os.environ["OLD_EXECUTABLE"], "bookingnode")
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit", key="http://erp.example/orders/18")["value"]
    os.rename("new-bookingnode", "bookingnode")
    cluster.deploy_release(1)
    read_answer = cluster.send_request("node-2", "GET", f"/calls/{call_id}", client="partner")
    cancel_answer = cluster.send_request("node-3", "POST", f"/calls/{call_id}/cancel?wait=5s", client="partner")
    print(f"read: {read_answer}\ncancel: {cancel_answer}")
report_result("read 404, cancel 404", f"read {read_answer[0]}, cancel {cancel_answer[0]}")
