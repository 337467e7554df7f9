"""During `callkernel init`, a pod is replaced by one with an empty disk and another name. In the control it has the same name."""
import os

from harness import IS_CONTROL
from harness.build import run_other_case

os.environ["REPLACEMENT_POD"] = "payments-0" if IS_CONTROL else "payments-3"
run_other_case("membership/disk-lost-during-init-blocks-formation")
