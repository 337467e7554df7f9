"""Two delayed calls are open while a rolling deploy changes a request field from string to []byte, and another the other way."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
BARCODE = "GF2027000417"
with Cluster() as cluster:
    cluster.start_nodes()
    call_ids = {name: cluster.run_operation("node-1", f"submit_{name}", barcode=BARCODE)["value"] for name in ("string_to_bytes", "bytes_to_string")}
    cluster.deploy_release(1 if IS_CONTROL else 2)
    replies = {name: cluster.run_operation("node-1", f"wait_{name}", id=call_id) for name, call_id in call_ids.items()}
    print(f"sent {BARCODE!r}; replies: {replies}")
# A call that is refused, and so stays open or fails, has no "value".
changed_values = {name: reply["value"] for name, reply in replies.items() if reply.get("value") not in (None, f'"{BARCODE}"')}
report_result("done calls with a changed request: {}", f"done calls with a changed request: {changed_values}")
