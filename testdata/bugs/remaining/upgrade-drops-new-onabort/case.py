"""One callee node is upgraded. It starts no run beside 0579392, so no old node ends a run that needs a new hook."""
from old_release import *

run_case(lambda: check_refusal("payments", 1))
