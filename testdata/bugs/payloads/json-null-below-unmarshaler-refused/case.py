"""Sends values with their own marshalers as requests and as responses. Both sides have the same types."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
NAMES = ["shipment_request", "shipment_response", "nullable_request", "nullable_response"]
with Cluster() as cluster:
    cluster.start_nodes()
    answers = {name: cluster.run_operation("node-1", name) for name in NAMES}
    print(*answers.items(), f"effects of shipment_response: {cluster.count_effects('shipment')}", sep="\n")
assert all("value" in answer or answer["code"] == "invalid_payload" for answer in answers.values())
report_result(NAMES, [name for name in NAMES if answers[name] == {"value": True}])
