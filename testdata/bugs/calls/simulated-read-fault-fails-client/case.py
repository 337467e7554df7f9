from harness.go_tests import run_callkerneltest_scenario

run_callkerneltest_scenario("TestClientWithView")
