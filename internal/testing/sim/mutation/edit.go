package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// mutation plants a bug by replacing a fragment of code. It names a package and a function, not a file
// and a line, and ignores the amount of white space, so it survives changes around the fragment.
type mutation struct {
	name string
	// directory is the package's directory below internal.
	directory   string
	function    string
	fragment    string
	replacement string
}

// mutatedFile is a source file with one occurrence of a fragment replaced.
type mutatedFile struct {
	path   string
	source []byte
}

// mutateSource returns an error unless the fragment occurs exactly once.
func (m mutation) mutateSource(moduleDirectory string) (mutatedFile, error) {
	paths, err := filepath.Glob(filepath.Join(moduleDirectory, "internal", m.directory, "*.go"))
	if err != nil {
		return mutatedFile{}, err
	}
	var candidates []mutatedFile
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		mutated, err := m.mutateFile(path)
		if err != nil {
			return mutatedFile{}, err
		}
		candidates = append(candidates, mutated...)
	}
	if len(candidates) != 1 {
		return mutatedFile{}, fmt.Errorf("function %s of internal/%s has %d matches of %q, expected 1; update internal/testing/sim/mutation/mutations.go",
			m.function, m.directory, len(candidates), m.fragment)
	}
	return candidates[0], nil
}

// mutateFile returns one result per occurrence of the fragment.
func (m mutation) mutateFile(path string) (mutated []mutatedFile, err error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(m.fragment)), `\s+`))
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Name.Name == m.function {
			start, end := int(function.Pos()-file.FileStart), int(function.End()-file.FileStart)
			for _, span := range pattern.FindAllIndex(source[start:end], -1) {
				mutated = append(mutated, mutatedFile{path, slices.Concat(source[:start+span[0]], []byte(m.replacement), source[start+span[1]:])})
			}
		}
	}
	return mutated, nil
}
