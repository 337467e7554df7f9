"""The caller is upgraded as a whole, so every call gets its OnResult hook. It refuses the callee of 0579392."""
from old_release import *

run_case(lambda: check_peer_refusal("booking"))
