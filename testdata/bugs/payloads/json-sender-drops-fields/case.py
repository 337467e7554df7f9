"""Sends 500 cents in three request types that docs/payloads.md lists as refused. The control uses the variants that the codec detects."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
if IS_CONTROL:
    names = ["exported_embedding", "direct_embedding", "duplicate_at_same_depth"]
else:
    names = ["unexported_embedding", "nested_embedding", "duplicate_at_other_depth"]
with Cluster() as cluster:
    cluster.start_nodes()
    replies = {name: cluster.run_operation("node-1", name) for name in names}
    outcomes = {name: reply.get("code") or reply["value"] for name, reply in replies.items()}
    print(f"sent 500 cents; outcomes: {outcomes}")
changed_values = {name: outcome for name, outcome in outcomes.items() if outcome not in ("invalid_payload", "500 cents")}
report_result("done calls with a changed request: {}", f"done calls with a changed request: {changed_values}")
