"""The caller is upgraded as a whole, so every call gets its OnResult hook. It refuses the callee of 0579392."""
from harness.services.scripted import run_case, set_up_case
from harness.services.scripted.old_release import check_peer_refusal

set_up_case(old_revision="0579392")
run_case(lambda: check_peer_refusal("booking"))
