"""The two damaged blocks read as zeros."""
import os

from harness.build import run_other_case

os.environ["WRITES_ZEROS"] = "1"
run_other_case("storage/two-damaged-blocks-drop-last-commit")
