from harness.go_tests import run_simulator_test

run_simulator_test()
