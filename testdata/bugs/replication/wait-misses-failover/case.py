"""Each node waits for one call over HTTP while a blocked writer causes a failover. The call then finishes on the next leader.

The control leaves the writer running.
"""
import threading, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    follower = next(node for node in cluster.nodes if node != leader)
    call_id = cluster.send_request(leader, "POST", "/calls/booking.book", "order-17", key="order-17")[1]["id"]
    requests = {"follower, wait=5m": (follower, "5m"), "follower, wait=3s": (follower, "3s"),
                "old leader, wait=5m": (leader, "5m"), "old leader, wait=3s": (leader, "3s")}
    states = {}

    def wait_for_call(label):
        node, wait = requests[label]
        try:
            states[label] = cluster.send_request(node, "GET", f"/calls/{call_id}?wait={wait}")[1]["state"]
        except OSError:
            pass  # The request counts as unanswered.

    time.sleep(1)
    for label in requests:
        threading.Thread(target=wait_for_call, args=(label,), daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    if not IS_CONTROL:
        cluster.run_operation(leader, "block_writer")
        time.sleep(1)
    wait_or_raise(lambda: cluster.send_request(follower, "POST", f"/calls/{call_id}/signals/approval", "yes", key="1")[0] == 204, 90)
    print(f"the signal that finishes the call was committed after {time.monotonic() - start_time:.0f} s")
    time.sleep(15)
    print(f"15 s later, a new request to the old leader gets state {cluster.send_request(leader, 'GET', f'/calls/{call_id}')[1]['state']}")
    print(f"answers of the earlier requests: {states}")
    unanswered_labels = [label for label in requests if label not in states]
report_result("unanswered requests: []", f"unanswered requests: {unanswered_labels}")
