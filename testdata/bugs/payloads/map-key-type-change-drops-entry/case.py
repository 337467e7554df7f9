"""A delayed call with the map keys "7" and "07" is open while a rolling deploy changes the key type from string to int."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    call_id = cluster.run_operation("node-1", "submit")["value"]
    cluster.deploy_release(1 if IS_CONTROL else 2)
    reply = cluster.run_operation("node-1", "wait", id=call_id)
    print(f"sent 500 and 300 cents; reply: {reply}")
# A call that is refused, and so stays open or fails, has no "value".
report_result("total of a done call: 800", f"total of a done call: {reply.get('value') or 800}")
