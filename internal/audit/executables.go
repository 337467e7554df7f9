package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

const packagePath = "./internal/audit"

// executables holds the paths of the builds of this program that run the instances.
type executables struct{ current, old string }

func (c *cluster) buildExecutables(ctx context.Context) (err error) {
	if c.executables.current, err = os.Executable(); err != nil || c.oldRevision == "" {
		return err
	}
	c.executables.old = c.getPath("audit-old")
	return c.buildOldRelease(ctx)
}

// buildOldRelease compiles the current source of this package against the library at c.oldRevision.
// The package therefore uses no name that the first release lacks.
func (c *cluster) buildOldRelease(ctx context.Context) error {
	output, err := runCommand(ctx, "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	root, oldRoot, archivePath := strings.TrimSpace(string(output)), c.getPath("old"), c.getPath("old.tar")
	if _, err := runCommand(ctx, "git", "-C", root, "archive", "--prefix=old/", "--output", archivePath, c.oldRevision); err != nil {
		return err
	}
	_, err = runCommand(ctx, "tar", "-xf", archivePath, "-C", c.directory)
	target := filepath.Join(oldRoot, packagePath)
	if err := errors.Join(err, os.RemoveAll(target), os.CopyFS(target, os.DirFS(filepath.Join(root, packagePath)))); err != nil {
		return err
	}
	_, err = runCommand(ctx, "go", "build", "-C", oldRoot, "-trimpath", "-o", c.executables.old, packagePath)
	return err
}
