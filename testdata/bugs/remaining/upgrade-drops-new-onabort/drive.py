"""The deploy that upgrades from 0579392 adds an OnAbort hook. The first upgraded node starts a run, and crashes. The call is cancelled
under an old node, and the deploy is finished. The control deploys the same change after the upgrade."""
import signal, time
from cluster import run_case, wait_until


def execute_case(cluster):
    time.sleep(4)  # The instance moves to its preferred node.
    canary = cluster.get_leader("booking")
    cluster.stop_node(canary, signal.SIGTERM)
    cluster.start_node(canary, release=2)
    cluster.wait_until_ready()
    for _ in range(6):
        if wait_until("the canary runs the instance", lambda: cluster.get_leader("booking") == canary, timeout=5, is_required=False):
            break
        leader = cluster.get_leader("booking")
        cluster.stop_node(leader, signal.SIGTERM), cluster.start_node(leader), cluster.wait_until_ready()
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "started by release 2")
    cluster.stop_node(canary)
    print("cancel:", cluster.send_to_booking("cancel", id=call_id))
    cluster.require_state(call_id, "cancelled")
    cluster.start_node(canary, release=2)
    cluster.wait_until_ready()
    cluster.deploy_release(2)
    wait_until("the effect of OnAbort", lambda: cluster.list_effects("booking", "b1"), timeout=10, is_required=False)
    return ["voided"], cluster.list_effects("booking", "b1")


run_case(execute_case)
