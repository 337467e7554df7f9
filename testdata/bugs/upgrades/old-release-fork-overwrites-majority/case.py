"""Two of five nodes are upgraded. They refuse the three of 0579392, whose history therefore cannot replace theirs."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_refusal("payments", 2, node_count=5))
