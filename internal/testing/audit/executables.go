package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	modulePath  = "github.com/gulmarfreight/callkernel"
	packagePath = "internal/testing/audit"
)

// executables holds the paths of the builds of this program that run the instances.
type executables struct{ current, old string }

func (c *cluster) buildExecutables(ctx context.Context) (err error) {
	if c.stepsClocks {
		c.executables.current = c.getPath("audit-stepping")
		err = c.buildWithSteppingClock(ctx)
	} else {
		c.executables.current, err = os.Executable()
	}
	if err != nil || c.oldRevision == "" {
		return err
	}
	c.executables.old = c.getPath("audit-old")
	return c.buildOldRelease(ctx)
}

// buildWithSteppingClock compiles this package with a changed copy of time.Now. Every two seconds, the
// wall clock of each process steps to another offset of up to 10 seconds in either direction. The
// machine's clock and the Go installation do not change.
func (c *cluster) buildWithSteppingClock(ctx context.Context) error {
	const (
		clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
		clockStep = "\tsec += int64(uint64(startNano+mono>>31)*0x9e3779b97f4a7c15>>32)%21 - 10\n"
	)
	output, err := subprocess.Run(ctx, "go", "list", "-f", "{{.Dir}}", "time")
	sourcePath := filepath.Join(strings.TrimSpace(string(output)), "time.go")
	source, readErr := os.ReadFile(sourcePath)
	if !strings.Contains(string(source), clockRead) {
		return errors.Join(fmt.Errorf("%s does not contain %q", sourcePath, clockRead), err, readErr)
	}
	copyPath, overlayPath := c.getPath("time.go"), c.getPath("overlay.json")
	err = os.WriteFile(copyPath, []byte(strings.Replace(string(source), clockRead, clockRead+clockStep, 1)), 0o600)
	if err := errors.Join(err, writeJSON(overlayPath, map[string]any{"Replace": map[string]string{sourcePath: copyPath}})); err != nil {
		return err
	}
	_, err = subprocess.Run(ctx, "go", "build", "-overlay", overlayPath, "-o", c.executables.current, modulePath+"/"+packagePath)
	return err
}

// buildOldRelease compiles the current source of this package against the library at c.oldRevision.
// current_release.go has the names that b445def9 lacks.
func (c *cluster) buildOldRelease(ctx context.Context) error {
	output, err := subprocess.Run(ctx, "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	root, oldRoot, archivePath := strings.TrimSpace(string(output)), c.getPath("old"), c.getPath("old.tar")
	if _, err := subprocess.Run(ctx, "git", "-C", root, "archive", "--prefix=old/", "--output", archivePath, c.oldRevision); err != nil {
		return err
	}
	_, err = subprocess.Run(ctx, "tar", "-xf", archivePath, "-C", c.directory)
	for _, path := range []string{packagePath, "internal/testing/loopdisk", "internal/testing/subprocess"} {
		target := filepath.Join(oldRoot, path)
		err = errors.Join(err, os.RemoveAll(target), os.CopyFS(target, os.DirFS(filepath.Join(root, path))))
	}
	if err != nil {
		return err
	}
	_, err = subprocess.Run(ctx, "go", "build", "-C", oldRoot, "-trimpath", "-tags", "oldrelease", "-o", c.executables.old, modulePath+"/"+packagePath)
	return err
}
