"""The callee is upgraded as a whole, so no old node ends a run that needs a new hook. It refuses the caller of 0579392."""
from old_release import *

run_case(lambda: check_peer_refusal("payments"))
