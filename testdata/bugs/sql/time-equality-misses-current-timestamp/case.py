"""A program scans a CURRENT_TIMESTAMP value, and selects its row with `= ?`. The control uses `= datetime(?)`."""
import subprocess

from harness import report_result
from harness.build import build_program, get_case_path
from harness.services.event_log import Cluster, set_up_case

set_up_case()
build_program([get_case_path("case.go")], "bin/program")
Cluster(["payments-1"])  # It writes directory.yaml.
report_result("1 rows", subprocess.run(["bin/program"], stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip())
