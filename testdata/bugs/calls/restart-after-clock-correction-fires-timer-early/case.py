"""A single copy sets a timer of 30 minutes. Its clock is one hour behind for one commit, and is then corrected. The idle process is killed 15 s later,
and restarts with a correct clock. The timer must not fire. The control makes a commit after the correction."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

NAME = "payments-1"

set_up_case()
with Cluster([NAME]) as cluster:
    def insert_event():
        cluster.run_request(NAME, "update", sql="INSERT INTO events (kind) VALUES ('note')")

    cluster.start_nodes()
    cluster.run_request(NAME, "call", method="timer", name="release-hold", delay_ms=1_800_000)
    cluster.set_clock_offset(NAME, -3600)
    insert_event()
    time.sleep(3)
    cluster.set_clock_offset(NAME, 0)
    if IS_CONTROL:
        insert_event()
    time.sleep(15)
    cluster.kill_node(NAME)
    cluster.start_nodes()
    wait_until(lambda: cluster.count_events(NAME, "fire"), 5)
    fire_count = cluster.count_events(NAME, "fire")
report_result("fired timers: 0", f"fired timers: {fire_count}")
