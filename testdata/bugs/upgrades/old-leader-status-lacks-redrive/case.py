"""An upgraded node is asked for statuses while 0579392 leads. It is refused, so it passes on no status of the old leader."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_refusal("booking", 1))
