from harness.services.workflow import run_case, set_up_case
from harness.services.workflow.scenarios.step_errors import build_replaced_step_case

set_up_case("fallbacks")
run_case(build_replaced_step_case("outside"))
