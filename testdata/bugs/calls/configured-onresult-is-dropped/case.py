"""A flag of one executable enables an OnResult hook. A node with the flag that has never run Setup submits a call during the rollout
of that flag. The control submits after the rollout."""
import contextlib, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    follower = next(node for node in cluster.nodes if not cluster.count_kernels(node))
    cluster.deploy_release(2, None if IS_CONTROL else [follower])
    assert cluster.run_operation(follower, "submit")["value"]
    wait_or_raise(lambda: cluster.count_effects("charge"), 10)
    cluster.deploy_release(2)
    with contextlib.suppress(TimeoutError):
        wait_or_raise(lambda: cluster.count_effects("result"), 10)
    actual = f"{cluster.count_effects('charge')} charges, {cluster.count_effects('result')} OnResult commits"
report_result("1 charges, 1 OnResult commits", actual)
