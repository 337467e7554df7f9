"""An upgraded node is asked for statuses while 0579392 leads. It is refused, so it passes on no status of the old leader."""
from old_release import *

run_case(lambda: check_refusal("booking", 1))
