"""A delayed call is open while a deploy moves its field "deposit" into the empty struct "terms". In the control, "terms" has a coupon."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit", coupon="spring" if IS_CONTROL else "")["value"]
    cluster.deploy_release(2)
    reply = cluster.run_operation("node-1", "wait", id=call_id)
    print(f"reply: {reply}")
expected = "the request is refused, or done with a deposit of 500"
report_result(expected, expected if reply.get("value") in (None, "done with a deposit of 500") else reply["value"])
