"""Sends two requests that contain null, and compares each with what its handler received."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
METHODS = ("set_limit", "patch_booking")
with Cluster() as cluster:
    cluster.start_nodes()
    for method in METHODS:
        cluster.run_operation("node-1", method)
    cluster.deploy_release(2)
    changed_count = 0
    for method in METHODS:
        answer = cluster.run_operation("node-1", method)
        print(f"{method}, sent and received: {answer}")
        changed_count += answer.get("code") != "invalid_payload" and answer["value"][0] != answer["value"][1]
template = "{} of 2 requests arrived changed"
report_result(template.format(0), template.format(changed_count))
