"""A short handler begins a nested transaction while the rows of UPDATE ... RETURNING are open, and returns a Permanent error."""
from harness import IS_CONTROL, report_result
from harness.build import get_case_path
from harness.http_client import NO_RESPONSE
from harness.services.ledger import INSTANCE, Cluster, set_up_case

set_up_case(extensions=[get_case_path("case.go")])
mode = "closed-rows" if IS_CONTROL else "open-rows"
with Cluster() as cluster:
    cluster.start_all_nodes()
    leader = cluster.wait_for_stable_leaders()[INSTANCE]
    cluster.run_steps(leader, INSTANCE, "migrate", ["CREATE TABLE jobs (id INTEGER PRIMARY KEY, is_claimed); INSERT INTO jobs VALUES (1, 0), (2, 0)"], 30)
    reply = cluster.send_request(leader, "/claim", mode, 20)
    execution_count = cluster.send_request(leader, "/claim-count")["value"]
    print(f"handler executions: {execution_count}; reply: {reply}")
    if reply.get("code") == NO_RESPONSE:
        raise RuntimeError(reply["error"])
is_open = "context deadline exceeded" in reply.get("error", "")
report_result("the call fails", "the call is still open after 15 s" if is_open else "the call fails")
