"""An upgraded node gets cancels while 0579392 leads. It is refused, so no cancel reaches the old leader through it."""
from old_release import *

run_case(lambda: check_refusal("booking", 1))
