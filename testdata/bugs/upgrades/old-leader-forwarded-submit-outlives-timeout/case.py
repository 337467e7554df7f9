"""An upgraded node gets submissions while 0579392 leads. It is refused, so it forwards none to the old leader."""
from old_release import *

run_case(lambda: check_refusal("booking", 1))
