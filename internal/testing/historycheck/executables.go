package main

import (
	"context"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	oldRevision = "b445def9"
	packagePath = "internal/testing/historycheck"
	// The names of the executables in the output directory.
	operatorExecutable, currentExecutable, oldExecutable = "callkernel", "service", "service-old"
)

func buildExecutables(ctx context.Context, settings options, needsOldRelease bool) error {
	getPath := func(name string) string { return filepath.Join(settings.outputDirectory, name) }
	commands := [][]string{
		{"go", "build", "-o", getPath(operatorExecutable), "./cmd/callkernel"},
		{"go", "build", "-overlay=" + settings.overlayPath, "-o", getPath(currentExecutable), "./" + packagePath + "/service"},
	}
	if needsOldRelease {
		oldRoot := getPath("old")
		defer os.RemoveAll(oldRoot)
		if err := os.CopyFS(filepath.Join(oldRoot, packagePath), os.DirFS(packagePath)); err != nil {
			return err
		}
		commands = append(commands,
			[]string{"git", "archive", "--output", filepath.Join(oldRoot, "old.tar"), oldRevision},
			[]string{"tar", "-C", oldRoot, "-xf", filepath.Join(oldRoot, "old.tar")},
			[]string{"go", "build", "-C", oldRoot, "-trimpath", "-tags", "oldrelease", "-o", getPath(oldExecutable), "./" + packagePath + "/service"})
	}
	return runCommands(ctx, commands...)
}

func runCommands(ctx context.Context, commands ...[]string) error {
	for _, command := range commands {
		if _, err := subprocess.Run(ctx, command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}
