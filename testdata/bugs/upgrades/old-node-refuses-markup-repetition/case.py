"""Clients repeat signals with markup at upgraded nodes and at one of 0579392, which is refused. No committed signal is denied."""
from old_release import *

run_case(lambda: check_refusal("booking", 2))
