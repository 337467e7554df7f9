"""A handler makes a call with its own call's ordering key, and waits for it with WatchStatus. The control waits with Method.Wait."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    reply = cluster.run_operation("node-1", "submit", wait_function="Wait" if IS_CONTROL else "WatchStatus")
print(reply)
expected = "the call ends within 20 s"
report_result(expected, expected if "value" in reply or reply["code"] in ("deadlock", "handler_failed") else reply["error"])
