"""See handoff/harness/approvals.py and scenario.go. REJECTION_TIMEOUT=15m selects the default setting."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "../../handoff/harness"))
from approvals import OLD_SHARDS, execute_move
from listed_cluster import run_case

run_case(execute_move, OLD_SHARDS)
