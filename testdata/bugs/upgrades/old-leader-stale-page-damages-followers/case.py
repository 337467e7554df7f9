"""Two of three replicas are upgraded. They refuse the node of 0579392, so it ships no page to them."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_refusal("payments", 2))
