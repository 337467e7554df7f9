"""Submits a protobuf request again after a deploy that has removed one of its fields, within Retention."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit_charge")["value"]
    cluster.deploy_release(2)
    answer = cluster.run_operation("node-1", "submit_charge")
    assert "value" in answer or answer["code"] == "idempotency_conflict", answer
report_result({"value": call_id}, answer)
