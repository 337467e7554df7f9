"""One of three nodes is down, and a second restarts without its restart proof, as after a reboot.
Every instance must wait until all nodes run (docs/guarantees.md). CONTROL=1 keeps the proof."""
from harness import IS_CONTROL, report_verdict, wait_until
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    def list_committing_instances():
        return {instance for instance, node in cluster.get_leaders().items()
                if instance.startswith("ledger") and "error" not in cluster.send_operation(node, "increment", 300, instance=instance)}

    cluster.kill_node("ledger-0")
    wait_until(lambda: list_committing_instances() is None, 5, 1)
    cluster.kill_node("ledger-1")
    if not IS_CONTROL:
        cluster.hosts["ledger-1"].clear_shared_memory()
    cluster.start_node("ledger-1")
    wait_until(lambda: len(list_committing_instances()) == 4, 75)
    counts = [len(list_committing_instances())]
    cluster.start_node("ledger-0")
    wait_until(lambda: len(list_committing_instances()) == 4, 30)
    counts.append(len(list_committing_instances()))
expected = [4 if IS_CONTROL else 0, 4]
report_verdict(counts == expected, f"{expected} instances commit before and after ledger-0 has returned", f"{counts}")
