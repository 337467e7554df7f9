package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const unmountTimeout = 10 * time.Second

// disk is a loop-mounted ext4 image. The image file holds what the file system has written to its
// device, and none of its dirty pages.
type disk struct {
	imagePath, mountPath string
	isMounted            bool
}

func (d *disk) format(ctx context.Context) error {
	if err := os.MkdirAll(d.mountPath, 0o700); err != nil {
		return err
	}
	if _, err := runCommand(ctx, "mkfs.ext4", "-q", "-F", "-E", "lazy_itable_init=0", d.imagePath, "4G"); err != nil {
		return err
	}
	return d.mount()
}

func (d *disk) mount() error {
	// The long commit interval leaves it to the database's own syncs to make anything durable.
	_, err := runCommand(context.Background(), "mount", "-o", "loop,commit=600", d.imagePath, d.mountPath)
	d.isMounted = err == nil
	return err
}

// unmount retries, because a child that has not reached exec yet can hold a descriptor of the disk.
func (d *disk) unmount() (err error) {
	for deadline := time.Now().Add(unmountTimeout); d.isMounted && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, err = runCommand(context.Background(), "umount", d.mountPath)
		d.isMounted = err != nil
	}
	return err
}

// dropCache replaces the file system by a copy of its device, as a power loss does. It reports
// whether that discarded an unsynced file. No process may be using the disk.
func (d *disk) dropCache(ctx context.Context) (isDropped bool, err error) {
	markerPath, marker, copyPath := filepath.Join(d.mountPath, rand.Text()), []byte("unsynced"), d.imagePath+".copy"
	if err := errors.Join(os.WriteFile(markerPath, marker, 0o600), d.copyImage(ctx, copyPath)); err != nil {
		return false, err
	}
	if err := d.replaceImage(copyPath); err != nil {
		return false, err
	}
	content, err := os.ReadFile(markerPath)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	return !bytes.Equal(content, marker), err
}

// replaceImage makes the file at path the disk's image. No process may be using the disk.
func (d *disk) replaceImage(path string) error {
	if err := d.unmount(); err != nil {
		return err
	}
	return errors.Join(os.Rename(path, d.imagePath), d.mount())
}

// erase replaces the disk by an empty one.
func (d *disk) erase(ctx context.Context) error {
	if err := errors.Join(d.unmount(), os.Remove(d.imagePath)); err != nil {
		return err
	}
	return d.format(ctx)
}

// copyImage repeats the copy until no writeback has overlapped it, so that it shows one instant.
func (d *disk) copyImage(ctx context.Context, copyPath string) error {
	for {
		before, beforeErr := os.Stat(d.imagePath)
		_, copyErr := runCommand(ctx, "cp", "--sparse=always", d.imagePath, copyPath)
		after, afterErr := os.Stat(d.imagePath)
		if err := errors.Join(beforeErr, copyErr, afterErr); err != nil || before.ModTime().Equal(after.ModTime()) {
			return err
		}
	}
}

// runCommand returns the command's standard output, also when it fails.
func runCommand(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return output, err
}
