package main

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyKnownIssuesAreExpectedToFail(t *testing.T) {
	module := fstest.MapFS{
		knownIssuesPath: {Data: []byte("# Known issues\n[test](../testdata/bugs/a/open), unlike testdata/bugs/a/fixed\n")},

		"testdata/bugs/a/fixed/case.py":     {},
		"testdata/bugs/a/fixed/case_old.py": {},
		"testdata/bugs/harness/a/case.py":   {},
		"testdata/bugs/a/open/case.py":      {},
	}
	cases, err := listCases(module, nil, false)
	require.NoError(t, err)
	fixed := testCase{"testdata/bugs/a/fixed", []string{"testdata/bugs/a/fixed/case.py", "testdata/bugs/a/fixed/case_old.py"}, false, verdictPassed}
	open := testCase{"testdata/bugs/a/open", []string{"testdata/bugs/a/open/case.py"}, false, verdictReproduced}
	require.Equal(t, []testCase{fixed, open}, cases)

	cases, err = listCases(module, []string{"known-issues"}, true)
	require.NoError(t, err)
	require.Equal(t, []testCase{open, {open.directory, open.drivers, true, verdictPassed}}, cases)

	_, err = listCases(module, []string{"misspelled"}, false)
	require.ErrorContains(t, err, "no case")
	module["testdata/bugs/a/other/run.sh"] = &fstest.MapFile{}
	_, err = listCases(module, []string{"open"}, false)
	require.ErrorContains(t, err, "a/other has no case.py")
	delete(module, "testdata/bugs/a/open/case.py")
	_, err = listCases(module, nil, false)
	require.ErrorContains(t, err, "has no driver")
}

func TestEveryCaseAndKnownIssueHasItsDriver(t *testing.T) {
	_, err := listCases(os.DirFS("../../.."), nil, false)
	require.NoError(t, err)
}

func TestEverySelectorOfCISelectsACase(t *testing.T) {
	selectors, err := os.ReadFile("../../../.ci/reproductions")
	require.NoError(t, err)
	cases, err := listCases(os.DirFS("../../.."), nil, false)
	require.NoError(t, err)
	for selector := range strings.Lines(string(selectors)) {
		if selector = strings.TrimSpace(selector); !strings.HasPrefix(selector, "#") && selector != knownIssuesSelector {
			require.True(t, slices.ContainsFunc(cases, func(c testCase) bool { return strings.Contains(c.directory, selector) }), selector)
		}
	}
}

func TestEveryUnexpectedVerdictFails(t *testing.T) {
	for _, expected := range []verdict{verdictPassed, verdictReproduced} {
		for _, actual := range []verdict{verdictPassed, verdictReproduced, verdictHarnessError} {
			var output strings.Builder
			err := runCases(t.Context(), &output, []testCase{{expected: expected}}, runOptions{jobCount: 1},
				func(context.Context, testCase) (verdict, []byte) { return actual, []byte("script log") })
			require.Equal(t, expected != actual, err != nil, "expected=%s actual=%s", expected, actual)
			require.Equal(t, expected != actual, strings.Contains(output.String(), "script log"))
		}
	}
}

func TestOnlyAKnownIssueThatPassesIsRepeated(t *testing.T) {
	for _, verdicts := range [][2]verdict{{verdictPassed, verdictReproduced}, {verdictReproduced, verdictPassed}, {verdictHarnessError, verdictPassed}} {
		runCount := 0
		actual, _ := runCase(t.Context(), testCase{expected: verdicts[1]}, func(context.Context, testCase) (verdict, []byte) {
			runCount++
			return verdicts[runCount-1], nil
		})
		require.Equal(t, verdicts[0] == verdictPassed, actual == verdicts[1], verdicts)
	}
}
