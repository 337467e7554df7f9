"""Clients repeat signals with markup at upgraded nodes and at one of 0579392, which is refused. No committed signal is denied."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_refusal("booking", 2))
