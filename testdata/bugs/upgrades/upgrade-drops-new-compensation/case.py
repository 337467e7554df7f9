"""Two caller nodes are upgraded. They refuse the node of 0579392, so it cancels no parent, and every hold is refunded."""
from old_release import *

run_case(lambda: check_refusal("booking", 2))
