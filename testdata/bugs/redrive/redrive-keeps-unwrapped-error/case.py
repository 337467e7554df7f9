from harness.services.workflow import run_case, set_up_case
from harness.services.workflow.scenarios.step_errors import build_kept_error_case

set_up_case("step_errors")
run_case(build_kept_error_case("alert"))
