"""A request whose type has over 256 field paths is resubmitted after Retention, by a release whose type has lost a field.
The control has a type with fewer paths."""
import os, subprocess
from cluster import IS_CONTROL, Cluster, report_result


def submit_order(release):
    command = [os.environ["CASE_EXECUTABLE"], f"-release={release}", f"-wide={not IS_CONTROL}"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip()


Cluster(["payments-1"], node_services=["payments"])  # It writes directory.yaml.
report_result(submit_order(release=1), submit_order(release=2))
