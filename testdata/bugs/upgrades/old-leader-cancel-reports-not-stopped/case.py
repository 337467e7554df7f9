"""An upgraded node gets cancels while 0579392 leads. It is refused, so no cancel reaches the old leader through it."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_refusal("booking", 1))
