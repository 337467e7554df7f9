"""A schedule has EveryInstance. A second release makes it one call per tick, to booking.1, and a third restores EveryInstance 80 s later.
A changed schedule catches up on a minute at most, and no tick fires twice.

CONTROL=1 omits the schedule from the second release."""
import pathlib, signal, time

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.build import get_case_path
from harness.services.scripted import nodes, select_rows, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy

SECOND_RELEASE_SECONDS, MAX_CATCH_UP_SECONDS = 80, 60


def deploy_release(release):
    pathlib.Path("release").write_text(release)
    stop_nodes(list(nodes), signal.SIGTERM)
    require_condition(start_nodes(list(nodes)) and wait_until_healthy(), f"the release {release} starts")


def wait_for_current_ticks():
    start = int(time.time())
    wait_or_raise(lambda: len(select_rows("booking", f"SELECT DISTINCT method FROM effects WHERE token >= {start}")) == 2, 30, "both instances fire")


set_up_case(extensions=[get_case_path("case.go")])
pathlib.Path("release").write_text("every-instance")
start_cluster({"booking": {"node_count": 3, "instances": 2}})
wait_for_current_ticks()
deploy_release("no-schedule" if IS_CONTROL else "one-instance")
time.sleep(SECOND_RELEASE_SECONDS)
oldest_allowed_tick = int(time.time()) - MAX_CATCH_UP_SECONDS
deploy_release("every-instance")
wait_for_current_ticks()
repeated_ticks = select_rows("booking", f"SELECT token FROM effects WHERE token < {oldest_allowed_tick} GROUP BY token HAVING count(*) > 1")
report_result({"repeated_old_tick_count": 0}, {"repeated_old_tick_count": len(repeated_ticks)})
