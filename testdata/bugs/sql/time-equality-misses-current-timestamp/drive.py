"""A program scans a CURRENT_TIMESTAMP value, and selects its row with `= ?`. The control uses `= datetime(?)`."""
import os, subprocess
from cluster import Cluster, report_result

Cluster(["payments-1"])  # It writes directory.yaml.
report_result("1 rows", subprocess.run([os.environ["CASE_EXECUTABLE"]], stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip())
