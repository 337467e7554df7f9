"""The result hook of one method runs a slow statement. The result of another method, which has no hook, must not wait for it."""
import os

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.postgresql import Cluster, Server, set_up_case

set_up_case()
server = Server().create_database()
with Cluster(server.get_url()) as cluster:
    cluster.start_services()
    cluster.commit_call("0" if IS_CONTROL else "25")  # Trigger: the hook takes 25 s.
    wait_or_raise(lambda: os.path.exists("hook-started"), 30, "the hook has started")
    call_id = cluster.commit_call("slot", "reserve")
    cluster.wait_for_call(call_id, 10, "reserve")
    report_result({"state_after_10_s": "done"}, {"state_after_10_s": server.get_call_state(call_id)})
