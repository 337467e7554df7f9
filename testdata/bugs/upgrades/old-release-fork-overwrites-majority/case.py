"""Two of five nodes are upgraded. They refuse the three of 0579392, whose history therefore cannot replace theirs."""
from old_release import *

run_case(lambda: check_refusal("payments", 2, node_count=5))
