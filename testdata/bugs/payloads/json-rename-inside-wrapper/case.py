"""Makes three calls with 500 cents, and deploys a release that has renamed the field and handles them."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    call_ids = cluster.run_operation("node-1", "submit_calls")["value"]
    cluster.deploy_release(2)
    outcomes = [cluster.run_operation("node-1", "wait_for_outcome", id=call_id)["value"] for call_id in call_ids]
print(*outcomes, sep="\n")
template = "{} of 3 calls were neither refused nor done with 500 cents"
report_result(template.format(0), template.format(sum(not outcome.endswith(("refused", " 500 cents")) for outcome in outcomes)))
