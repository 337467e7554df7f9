"""A schedule with FireAllMissed has a tick every 2 s. The clock is 300 s ahead for 5 s. Ticks must follow the monotonic clock meanwhile.
The control does not step it."""
import time

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
with Cluster([NAME], arguments=["-cron", "*/2 * * * * *", "-fire-all-missed"]) as cluster:
    cluster.start_nodes()
    time.sleep(3)
    cluster.set_clock_offset(NAME, 0 if IS_CONTROL else 300)
    step_time = time.time()
    time.sleep(5)
    timely_count = cluster.run_request(NAME, "view", sql=f"SELECT count(*) FROM events WHERE kind = 'tick' AND value + 0 > {step_time}")[0][0]
    cluster.set_clock_offset(NAME, 0)
    rows = cluster.run_request(NAME, "view", sql=f"SELECT count(*) FROM events WHERE kind = 'tick' AND value + 0 > {int(time.time()) + 60}")
report_result("0 early ticks, ticks continue: True", f"{rows[0][0]} early ticks, ticks continue: {timely_count > 0}")
