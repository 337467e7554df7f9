package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAVerdictOfTheHarnessIsAPass(t *testing.T) {
	if output, err := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc",
		"sh", "-c", "ip link && python3 -V").CombinedOutput(); err != nil {
		t.Skipf("the harness needs root, namespaces, ip and python3: %v: %s", err, output)
	}
	harness, err := filepath.Abs(filepath.Join("../../..", harnessDirectory))
	require.NoError(t, err)
	for _, test := range []struct {
		sources   []string
		isControl bool
		expected  verdict
	}{
		{[]string{"report_result(False, IS_CONTROL)"}, false, verdictPassed},
		{[]string{"report_result(False, IS_CONTROL)"}, true, verdictReproduced},
		{[]string{"try: report_result(1, 2)\nexcept Exception: report_result(1, 1)"}, false, verdictReproduced},
		{[]string{"report_result(1, 1)", "report_result(1, 2)", "report_result(1, 1)"}, false, verdictReproduced},
		{[]string{"pass"}, false, verdictHarnessError},
		{[]string{"raise SystemExit(0)"}, false, verdictHarnessError},
		{[]string{"import os; os._exit(0)"}, false, verdictHarnessError},
		{[]string{"try: report_result(1, 1)\nfinally: require_condition(False, 'the cleanup succeeds')"}, false, verdictHarnessError},
		{[]string{"import signal; signal.alarm(1); signal.pause(); report_result(1, 1)"}, false, verdictHarnessError},
		{nil, false, verdictHarnessError},
	} {
		runner := driverRunner{moduleDirectory: t.TempDir(), checkoutDirectory: t.TempDir(), runDirectory: t.TempDir()}
		require.NoError(t, os.MkdirAll(filepath.Join(runner.moduleDirectory, casesDirectory), 0o700))
		require.NoError(t, os.Symlink(harness, filepath.Join(runner.moduleDirectory, harnessDirectory)))
		current := testCase{isControl: test.isControl}
		for index, source := range test.sources {
			driver := string(rune('a'+index)) + ".py"
			require.NoError(t, os.WriteFile(filepath.Join(runner.moduleDirectory, driver), []byte("from harness import *\n"+source+"\n"), 0o600))
			current.drivers = append(current.drivers, driver)
		}
		actual, log := runner.runDrivers(t.Context(), current)
		require.Equal(t, test.expected, actual, "sources=%q: %s", test.sources, log)
	}
}
