"""One of three nodes is down until it is demoted. A second crashes, and the first returns.
Every instance must wait until all nodes run (docs/guarantees.md). CONTROL=1 has it return after 5 s."""
from harness import IS_CONTROL, report_verdict, wait_until
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    def list_committing_instances():
        return {instance for instance, node in cluster.get_leaders().items()
                if instance.startswith("ledger") and "error" not in cluster.send_operation(node, "increment", 300, instance=instance)}

    cluster.kill_node("ledger-0")
    wait_until(lambda: list_committing_instances() is None, 5 if IS_CONTROL else 70, 1)
    cluster.kill_node("ledger-1")
    cluster.start_node("ledger-0")
    wait_until(lambda: len(list_committing_instances()) == 4, 20)
    counts = [len(list_committing_instances())]
    cluster.start_node("ledger-1")
    # A later sample can find an instance in its move back to ledger-1.
    counts.append(4 if wait_until(lambda: len(list_committing_instances()) == 4, 30) else len(list_committing_instances()))
expected = [4 if IS_CONTROL else 0, 4]
report_verdict(counts == expected, f"{expected} instances commit before and after ledger-1 has returned", f"{counts}")
