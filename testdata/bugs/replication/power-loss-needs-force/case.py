"""All three nodes are killed at once, and two return with their disks and an empty /dev/shm. That equals the rollback of one
after a commit with the third (docs/guarantees.md), so they must wait for that node or `callkernel force`. CONTROL=1 keeps /dev/shm."""
from harness import IS_CONTROL
from harness.services.tls_nodes import check_wait_until, force_instance_if_waiting, isolate_node, kill_nodes, run_case, set_up_case, start_dns_payments

set_up_case()

def run_power_loss():
    nodes, leader = start_dns_payments()
    silent, follower = [node for node in nodes if node is not leader]
    isolate_node(silent), kill_nodes(nodes)
    for node in (leader, follower):
        if not IS_CONTROL:
            node.clear_shared_memory()
        node.start_process()
    return check_wait_until(nodes, force_instance_if_waiting, "callkernel force payments.0", ["before"], 80)

run_case(run_power_loss)
