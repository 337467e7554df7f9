import os

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    leader = cluster.get_leader("booking")
    followers = [node for node in cluster.list_nodes("booking") if node != leader]
    if not IS_CONTROL:  # The deploy installs release 2 at the path of the running executable, and then restarts the nodes in turn.
        os.link("bin/service-2", "bin/service-1.new")
        os.replace("bin/service-1.new", "bin/service-1")
    for node in [leader] + followers:
        cluster.stop_node(node)
        if node == leader:  # A process of release 1 has taken the instance over.
            cluster.wait_for_progress(call_id := cluster.submit_booking("b1"), "awaiting approval")
        cluster.start_node(node, release=2)
        cluster.wait_until_ready()
    cluster.send_signal(call_id, "approval", "yes")
    print("status:", cluster.wait_for_result(call_id, timeout=4))
    return ["charge"], cluster.list_effects("payments", "b1")


run_case(execute_case)
