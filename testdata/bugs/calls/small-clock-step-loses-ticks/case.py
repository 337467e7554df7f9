"""A schedule has a tick every 2 s. The clock is 50 s ahead for 3 s. The control uses a step of 300 s."""
import time

from harness import IS_CONTROL, report_result
from harness.processes import read_log
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
with Cluster([NAME], arguments=["-cron", "*/2 * * * * *"]) as cluster:
    cluster.start_nodes()
    time.sleep(3)
    cluster.set_clock_offset(NAME, 300 if IS_CONTROL else 50)
    time.sleep(3)
    cluster.set_clock_offset(NAME, 0)
    first_tick = int(time.time()) // 2 * 2 + 6
    time.sleep(17)
    rows = cluster.run_request(NAME, "view", sql=f"SELECT value - {first_tick} FROM events WHERE kind = 'tick'")
    print("ticks, in seconds after the first expected one:", [row[0] for row in rows])
    print("warning about the clock:", "ahead of the clock" in read_log(NAME))
report_result([0, 2, 4, 6, 8], sorted(row[0] for row in rows if 0 <= row[0] <= 8))
