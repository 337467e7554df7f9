package main

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	casesDirectory      = "testdata/bugs"
	harnessDirectory    = casesDirectory + "/harness"
	knownIssuesPath     = "docs/known-issues.md"
	driverName          = "case.py"
	driversPattern      = "case*.py"
	knownIssuesSelector = "known-issues"
)

var caseLinkPattern = regexp.MustCompile(`\]\(\.\./(` + casesDirectory + `/[^)]+)\)`)

type testCase struct {
	directory string
	// drivers are the paths of the Python files that the case runs, one after the other.
	drivers []string
	// isControl omits the bug's trigger.
	isControl bool
	expected  verdict
}

func (c testCase) String() string {
	name := strings.TrimPrefix(c.directory, casesDirectory+"/")
	if c.isControl {
		return name + " (control)"
	}
	return name
}

// listCases returns the cases of module whose directory contains one of selectors, or all if there is no selector.
func listCases(module fs.FS, selectors []string, includesControls bool) ([]testCase, error) {
	knownIssues, err := listKnownIssues(module)
	if err != nil {
		return nil, err
	}
	directories, err := fs.Glob(module, path.Join(casesDirectory, "*", "*"))
	if err != nil {
		return nil, err
	}
	var cases []testCase
	for _, directory := range directories {
		if path.Dir(directory) == harnessDirectory {
			continue
		}
		current := testCase{directory: directory, expected: verdictPassed}
		if current.drivers, err = fs.Glob(module, path.Join(directory, driversPattern)); err != nil {
			return nil, err
		} else if len(current.drivers) == 0 {
			return nil, fmt.Errorf("the case %s has no %s", directory, driverName)
		}
		isKnownIssue := slices.Contains(knownIssues, current.directory)
		isSelected := slices.ContainsFunc(selectors, func(selector string) bool {
			return strings.Contains(current.directory, selector) || isKnownIssue && selector == knownIssuesSelector
		})
		if len(selectors) > 0 && !isSelected {
			continue
		}
		if isKnownIssue {
			current.expected = verdictReproduced
		}
		if cases = append(cases, current); includesControls {
			cases = append(cases, testCase{directory: directory, drivers: current.drivers, isControl: true, expected: verdictPassed})
		}
	}
	if len(cases) == 0 {
		return nil, fmt.Errorf("no case in %s matches the selectors %q", casesDirectory, selectors)
	}
	return cases, nil
}

// listKnownIssues returns the directories of the cases that knownIssuesPath links.
func listKnownIssues(module fs.FS) ([]string, error) {
	page, err := fs.ReadFile(module, knownIssuesPath)
	if err != nil {
		return nil, err
	}
	var directories []string
	for _, match := range caseLinkPattern.FindAllStringSubmatch(string(page), -1) {
		if _, err := fs.Stat(module, path.Join(match[1], driverName)); err != nil {
			return nil, fmt.Errorf("a known issue in %s has no driver: %w", knownIssuesPath, err)
		}
		directories = append(directories, match[1])
	}
	return directories, nil
}
