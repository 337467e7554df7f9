"""A call is rolled back, and so are 102,000 later ones, each between two committed calls. The control has 2,000 later ones."""
import subprocess

from harness import report_result
from harness.build import build_program, get_case_path
from harness.services.event_log import Cluster, set_up_case

set_up_case()
build_program([get_case_path("case.go")], "bin/program")
Cluster(["payments-1"])  # It writes directory.yaml.
report_result("unknown_call", subprocess.run(["bin/program"], stdout=subprocess.PIPE, text=True, timeout=150, check=True).stdout.strip())
