"""Under 0579392, the service submits a call with a custom codec whose idempotency key is an http: URL. After the upgrade, the HTTP
client "partner" reads and cancels it. In the control the new release stores the call."""
import json, os, shutil
from cluster import IS_CONTROL, Cluster, report_result

def write_lock():
    """Writes what `callkernel init` would. These nodes have no admin API."""
    with open("data/node-1/node-1.db.replicas/membership") as file:
        service_id = json.load(file)["content"]["record"]["deployment"]
    with open("directory.yaml.booking.lock", "w") as file:
        json.dump({"version": 1, "service": "booking", "id": f"{service_id:016x}", "instance_count": 1, "schedule_owner": "booking.0"}, file)
    os.environ["REQUIRE_INIT"] = "1"

with Cluster() as cluster:
    os.rename("bookingnode", "new-bookingnode")
    shutil.copy("new-bookingnode" if IS_CONTROL else os.environ["OLD_EXECUTABLE"], "bookingnode")
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit", key="http://erp.example/orders/18")["value"]
    os.rename("new-bookingnode", "bookingnode")
    if not IS_CONTROL:
        write_lock()
    for node in cluster.nodes:  # 0579392 cannot run beside the checkout.
        cluster.kill_node(node)
    cluster.start_nodes()
    read_answer = cluster.send_request("node-2", "GET", f"/calls/{call_id}", client="partner")
    cancel_answer = cluster.send_request("node-3", "POST", f"/calls/{call_id}/cancel?wait=5s", client="partner")
    print(f"read: {read_answer}\ncancel: {cancel_answer}")
report_result("read 404, cancel 404", f"read {read_answer[0]}, cancel {cancel_answer[0]}")
