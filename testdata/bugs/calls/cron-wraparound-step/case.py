"""Two schedules have a step in a range of weekdays that wraps around. They must tick on the selected days, or be refused.
The control lists those days."""
import json

from harness import report_result
from harness.build import build_program, get_case_path
from harness.processes import run_command

build_program([get_case_path("case.go")])
result = json.loads(run_command("bin/service", timeout=60))
report_result(result["expected"], result["actual"])
