package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyKnownIssuesAreExpectedToFail(t *testing.T) {
	module := fstest.MapFS{
		knownIssuesPath: {Data: []byte("# Known issues\n[test](../testdata/bugs/a/open), unlike testdata/bugs/a/fixed\n")},

		"testdata/bugs/a/fixed/run.sh":   {},
		"testdata/bugs/harness/a/run.sh": {},
		"testdata/bugs/a/open/run.sh":    {},
	}
	cases, err := listCases(module, nil, false)
	require.NoError(t, err)
	fixed, open := testCase{"testdata/bugs/a/fixed", false, verdictPassed}, testCase{"testdata/bugs/a/open", false, verdictReproduced}
	require.Equal(t, []testCase{fixed, open}, cases)

	cases, err = listCases(module, []string{"known-issues"}, true)
	require.NoError(t, err)
	require.Equal(t, []testCase{open, {open.directory, true, verdictPassed}}, cases)

	_, err = listCases(module, []string{"misspelled"}, false)
	require.ErrorContains(t, err, "no case")
	delete(module, "testdata/bugs/a/open/run.sh")
	_, err = listCases(module, nil, false)
	require.ErrorContains(t, err, "has no script")
}

func TestEveryKnownIssueHasItsScript(t *testing.T) {
	_, err := listKnownIssues(os.DirFS("../../.."))
	require.NoError(t, err)
}

func TestEveryUnexpectedVerdictFails(t *testing.T) {
	for _, expected := range []verdict{verdictPassed, verdictReproduced} {
		for _, actual := range []verdict{verdictPassed, verdictReproduced, verdictHarnessError} {
			var output strings.Builder
			err := runCases(t.Context(), &output, []testCase{{expected: expected}}, 1,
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
