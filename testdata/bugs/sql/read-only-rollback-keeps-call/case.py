"""A read-only GORM transaction makes a call and is rolled back. The call must be discarded or refused. CONTROL=1 omits ReadOnly."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    leader = cluster.wait_for_leader(30)
    reply = cluster.run_operation(leader, "decline_charge", is_read_only=not IS_CONTROL)
    print(reply)
    if reply.get("code") not in (None, "unknown_call", "statement_denied"):
        raise RuntimeError(f"decline_charge failed: {reply['error']}")
    report_result({"charge_count": 0}, {"charge_count": cluster.count_effects("order-1")})
