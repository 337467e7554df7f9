"""A read-only GORM transaction makes a call and is rolled back. The call must be discarded or refused. CONTROL=1 omits ReadOnly."""
from cluster import *

with Cluster() as cluster:
    cluster.start_nodes()
    leader = wait_until(lambda: next((node for node in cluster.nodes if cluster.count_kernels(node)), None), 30)
    reply = cluster.run_operation(leader, "decline_charge", is_read_only=not IS_CONTROL)
    print(reply)
    if reply.get("code") not in (None, "unknown_call", "statement_denied"):
        raise RuntimeError(f"decline_charge failed: {reply['error']}")
    report_result({"charge_count": 0}, {"charge_count": cluster.count_effects("order-1")})
