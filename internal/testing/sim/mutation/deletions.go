package main

import (
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// editPattern matches the functions that save a record's rollback image or register an undo.
var editPattern = regexp.MustCompile(`\.(edit[A-Z]\w*|save\w+Image|updateRun|onRollback)$|(?i:undo\w*|log)\.Add$`)

// deletion removes one statement that calls such a function.
type deletion struct {
	position token.Position
	mutated  mutatedFile
}

// listDeletions returns one deletion for each such statement in the protocol and its components.
func listDeletions(moduleDirectory string) (deletions []deletion, err error) {
	err = filepath.WalkDir(filepath.Join(moduleDirectory, "internal", "protocol"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		found, err := listFileDeletions(path)
		deletions = append(deletions, found...)
		return err
	})
	return deletions, err
}

func listFileDeletions(path string) (deletions []deletion, err error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for node := range ast.Preorder(file) {
		statement, ok := node.(*ast.ExprStmt)
		if !ok {
			continue
		}
		if call, ok := statement.X.(*ast.CallExpr); ok && editPattern.MatchString(types.ExprString(call.Fun)) {
			// The statement stays in dead code, so that a variable that it alone uses does not fail the build.
			start, end := files.Position(call.Pos()), files.Position(call.End())
			mutated := slices.Concat(source[:start.Offset], []byte("if false { "), source[start.Offset:end.Offset], []byte(" }"), source[end.Offset:])
			deletions = append(deletions, deletion{start, mutatedFile{path, mutated}})
		}
	}
	return deletions, nil
}

// drawDeletions returns the checks of count deletions that seed selects.
func drawDeletions(count int, seed uint64) ([]plantedBug, error) {
	deletions, err := listDeletions(".")
	if err != nil {
		return nil, err
	}
	var drawn []plantedBug
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(deletions))[:min(count, len(deletions))] {
		selected := deletions[index]
		drawn = append(drawn, plantedBug{fmt.Sprintf("%s:%d", selected.position.Filename, selected.position.Line), selected.detectInTests})
	}
	return drawn, nil
}

// deletionChecks are the arguments of the go commands of which one must fail. CI runs each of them.
var deletionChecks = [][]string{
	{"test", "./internal/protocol/..."},
	{"run", "./cmd/testbed", "sim", "--workers", "1", "--seeds", "200"},
	{"run", "./cmd/testbed", "sim", "--workers", "1", "--seeds", "200", "--scenario", "lost-disks"},
	{"run", "./cmd/testbed", "sim", "--workers", "1", "--seeds", "200", "--scenario", "redrive"},
	{"run", "./cmd/testbed", "sim", "--workers", "1", "--seeds", "200", "--scenario", "signals"},
	{"run", "./cmd/testbed", "sim", "--workers", "1", "--seeds", "200", "--scenario", "wait-cycles"},
	{"test", "./internal/testing/sim"},
}

var failureLinePattern = regexp.MustCompile(`(?m)^(seed \d+ failed: |\s*--- FAIL: |panic: ).*`)

// detectInTests returns the first failure of deletionChecks.
func (d deletion) detectInTests(ctx context.Context) (string, error) {
	return findFailingCheck(ctx, d.mutated, deletionChecks...)
}

// findFailingCheck runs the go commands with the arguments in checks on mutated, and returns the first failure.
func findFailingCheck(ctx context.Context, mutated mutatedFile, checks ...[]string) (string, error) {
	directory, err := os.MkdirTemp("", "callkernel-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, mutated)
	if err != nil {
		return "", err
	}
	for _, arguments := range checks {
		output, err := exec.CommandContext(ctx, "go", slices.Insert(slices.Clone(arguments), 1, "-overlay", overlayPath)...).CombinedOutput()
		if err == nil {
			continue
		}
		if failure := failureLinePattern.Find(output); failure != nil {
			return strings.TrimSpace(string(failure)), nil
		}
		return "", fmt.Errorf("go %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return "", errors.New("no check fails")
}
