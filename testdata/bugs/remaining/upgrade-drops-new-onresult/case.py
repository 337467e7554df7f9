"""One caller node is upgraded. It makes no call beside 0579392, so every call gets its OnResult hook."""
from old_release import *

run_case(lambda: check_refusal("booking", 1))
