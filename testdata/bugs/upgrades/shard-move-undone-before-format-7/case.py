"""Two of three nodes are upgraded. They refuse the node of 0579392, so it cannot take an instance over and move its shards."""
from old_release import *

run_case(lambda: check_refusal("payments", 2))
