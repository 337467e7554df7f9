from harness.services.shards import run_scenario, scenarios, set_up_case

set_up_case()
run_scenario(scenarios.move_by_reload)
