"""A request whose type has over 256 field paths is resubmitted after Retention, by a release whose type has lost a field.
The control has a type with fewer paths."""
import subprocess

from harness import IS_CONTROL, report_result
from harness.build import build_program, get_case_path
from harness.services.event_log import Cluster, set_up_case

set_up_case()
build_program([get_case_path("case.go")], "bin/program")


def submit_order(release):
    command = ["bin/program", f"-release={release}", f"-wide={not IS_CONTROL}"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip()


Cluster(["payments-1"], node_services=["payments"])  # It writes directory.yaml.
report_result(submit_order(release=1), submit_order(release=2))
