"""Two of three replicas are upgraded. They refuse the node of 0579392, so it ships no page to them."""
from old_release import *

run_case(lambda: check_refusal("payments", 2))
