"""Two delayed calls are open while a rolling deploy changes the type of a field of each protobuf request."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
SENT_VALUES = {"repeated_to_singular": "[pallet-1 pallet-2 pallet-3]", "int64_to_uint64": "-500"}
with Cluster() as cluster:
    cluster.start_nodes()
    call_ids = {name: cluster.run_operation("node-1", f"submit_{name}")["value"] for name in SENT_VALUES}
    cluster.deploy_release(1 if IS_CONTROL else 2)
    replies = {name: cluster.run_operation("node-1", f"wait_{name}", id=call_id) for name, call_id in call_ids.items()}
    print(f"sent: {SENT_VALUES}\nreplies: {replies}")
# A call that is refused, and so stays open or fails, has no "value".
changed_values = {name: reply["value"] for name, reply in replies.items() if reply.get("value") not in (None, SENT_VALUES[name])}
report_result("done calls with a changed request: {}", f"done calls with a changed request: {changed_values}")
