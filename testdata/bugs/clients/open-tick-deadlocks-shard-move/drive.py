"""Moves shards 0 to 9 while the call of a tick runs, which then makes a child for one of them."""
import time
from cluster import Cluster, report_result, wait_until


def list_ticks(instance):
    return max((cluster.run_operation(node, "list_ticks", instance=instance).get("value", []) for node in cluster.nodes), key=len)


def get_final_state(tick_index):
    states = list_ticks("node-1")[tick_index:]
    return states and states[0].startswith(("done", "failed")) and states[0]


with Cluster() as cluster:
    cluster.write_listed_directory(["0-340", "341-681", "682-1023"])
    cluster.start_nodes()
    tick_count = len(list_ticks("node-1"))
    tick_index = wait_until(lambda: (count := len(list_ticks("node-1"))) > tick_count and count, 30) - 1
    cluster.write_listed_directory(["10-340", "0-9,341-681", "682-1023"])
    for node in cluster.nodes:
        assert cluster.run_operation(node, "reload_directory") == {"value": None}
    start_time = time.monotonic()
    state = wait_until(lambda: get_final_state(tick_index), 45)
    print(f"the tick ended {time.monotonic() - start_time:.0f} s after the move; later ticks of the old owner: {len(list_ticks('node-1')) - tick_index - 1}, "
          f"of the new owner: {len(list_ticks('node-2'))}")
report_result("done", state)
