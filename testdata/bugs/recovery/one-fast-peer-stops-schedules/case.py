"""A schedule calls another service every second. Its service is recovered from a backup while the clock of one of its two peers is a day ahead.
All other clocks are correct, and so is that one afterwards. The ticks must continue. The control has an offset of 0."""
import time

from harness import IS_CONTROL, report_result, require_condition, wait_until
from harness.build import get_case_path
from harness.clock import set_clock_offset
from harness.services.scripted import count_effects, nodes, run_cli, set_up_case
from harness.services.scripted.restore import restore_booking, start_services, take_backup

set_up_case(extensions=[get_case_path("case.go")])
start_services()
require_condition(wait_until(lambda: count_effects("payments"), 20), "a tick fires before the loss")
take_backup()
set_clock_offset(nodes["front-1"].process, 0 if IS_CONTROL else 86_400)
restore_booking()
set_clock_offset(nodes["front-1"].process, 0)
time.sleep(2)
tick_count = len(count_effects("payments"))
has_tick = bool(wait_until(lambda: len(count_effects("payments")) > tick_count, 20))
run_cli("status", is_printed=True)
report_result("ticks continue: True", f"ticks continue: {has_tick}")
