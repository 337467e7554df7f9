from harness.services.shards import run_scenario, scenarios, set_up_case

set_up_case(old_revision="b445def9")
run_scenario(scenarios.upgrade_and_remove_former_owner)
