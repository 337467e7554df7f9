"""A call is rolled back, and so are 102,000 later ones, each between two committed calls. The control has 2,000 later ones."""
import os, subprocess
from cluster import Cluster, report_result

Cluster(["payments-1"])  # It writes directory.yaml.
report_result("unknown_call", subprocess.run([os.environ["CASE_EXECUTABLE"]], stdout=subprocess.PIPE, text=True, timeout=150, check=True).stdout.strip())
