"""One View of the only node of an instance reads a flipped bit. The page is intact afterwards. The control uses Open."""
from harness import IS_CONTROL, report_result, wait_until
from harness.disks import flip_bit
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME, PAGE_BYTES = "payments-1", 4096
with Cluster([NAME], node_services=[] if IS_CONTROL else ["payments"]) as cluster:
    def try_update():
        if cluster.processes[NAME].poll() is not None:  # A supervisor restarts a process that has exited.
            cluster.try_start(NAME)
        return "value" in cluster.send_request(NAME, "update", sql="INSERT INTO events (kind) VALUES ('unrelated')")

    cluster.try_start(NAME)
    cluster.run_request(NAME, "update", sql="CREATE TABLE archive (cents); INSERT INTO archive VALUES (500)")
    offset = cluster.run_request(NAME, "view", sql="SELECT rootpage FROM sqlite_schema WHERE name = 'archive'")[0][0] * PAGE_BYTES - 100
    cluster.stop_node(NAME)
    if not cluster.try_start(NAME):
        raise RuntimeError(f"{NAME} runs no instance after its restart")
    flip_bit(cluster.get_database_path(NAME), offset)
    print("View:", cluster.send_request(NAME, "view", sql="SELECT * FROM archive"))
    flip_bit(cluster.get_database_path(NAME), offset)
    has_committed = bool(wait_until(try_update, 35))
report_result("an Update commits within 35 s: True", f"an Update commits within 35 s: {has_committed}")
