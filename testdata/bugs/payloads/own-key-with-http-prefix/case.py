"""The service's own code submits two calls whose idempotency keys are URLs. The HTTP client "partner" then uses their ids."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
scheme = "https" if IS_CONTROL else "http"
with Cluster() as cluster:
    cluster.start_nodes()
    done_id = cluster.run_operation("node-1", "submit", key=f"{scheme}://erp.example/orders/17", delay="0s")["value"]
    open_id = cluster.run_operation("node-1", "submit", key=f"{scheme}://erp.example/orders/18", delay="1h")["value"]
    read_answer = cluster.send_request("node-2", "GET", f"/calls/{done_id}?wait=5s", client="partner")
    cancel_answer = cluster.send_request("node-3", "POST", f"/calls/{open_id}/cancel?wait=5s", client="partner")
    print(f"read: {read_answer}\ncancel: {cancel_answer}")
report_result("read 404, cancel 404", f"read {read_answer[0]}, cancel {cancel_answer[0]}")
