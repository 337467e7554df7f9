from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case
from harness.services.workflow.scenarios.step_errors import build_redrive_case

set_up_case("step_errors")
run_case(build_redrive_case("abort-alert" if IS_CONTROL else "abort-alert-row"))
