// Package loopdisk provides loop-mounted file systems for tests that cut the power of a host, or roll its disk back.
// It needs Linux and root.
package loopdisk

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	unmountTimeout      = 10 * time.Second
	restartProofPattern = "/dev/shm/callkernel-restart-proof-*"
)

// Disk is a loop-mounted ext4 image. The image file holds what the file system has written to its
// device, and none of its dirty pages.
type Disk struct {
	ImagePath, MountPath string
	isMounted            bool
}

// Format creates an empty file system, and mounts it.
func (d *Disk) Format(ctx context.Context) error {
	if err := os.MkdirAll(d.MountPath, 0o700); err != nil {
		return err
	}
	if _, err := subprocess.Run(ctx, "mkfs.ext4", "-q", "-F", "-E", "lazy_itable_init=0", d.ImagePath, "4G"); err != nil {
		return err
	}
	return d.Mount()
}

// Mount mounts the image at MountPath.
func (d *Disk) Mount() error {
	// The long commit interval leaves it to the database's own syncs to make anything durable.
	_, err := subprocess.Run(context.Background(), "mount", "-o", "loop,commit=600", d.ImagePath, d.MountPath)
	d.isMounted = err == nil
	return err
}

// Unmount retries, because a child that has not reached exec yet can hold a descriptor of the disk.
func (d *Disk) Unmount() (err error) {
	for deadline := time.Now().Add(unmountTimeout); d.isMounted && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, err = subprocess.Run(context.Background(), "umount", d.MountPath)
		d.isMounted = err != nil
	}
	return err
}

// DropCache replaces the file system by a copy of its device, as a power loss does. It reports
// whether that discarded an unsynced file. No process may be using the disk.
func (d *Disk) DropCache(ctx context.Context) (isDropped bool, err error) {
	markerPath, marker, copyPath := filepath.Join(d.MountPath, rand.Text()), []byte("unsynced"), d.ImagePath+".copy"
	if err := errors.Join(os.WriteFile(markerPath, marker, 0o600), d.CopyImage(ctx, copyPath)); err != nil {
		return false, err
	}
	if err := d.ReplaceImage(copyPath); err != nil {
		return false, err
	}
	content, err := os.ReadFile(markerPath)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	return !bytes.Equal(content, marker), err
}

// ReplaceImage makes the file at path the disk's image. No process may be using the disk.
func (d *Disk) ReplaceImage(path string) error {
	if err := d.Unmount(); err != nil {
		return err
	}
	return errors.Join(os.Rename(path, d.ImagePath), d.Mount())
}

// Erase replaces the disk by an empty one.
func (d *Disk) Erase(ctx context.Context) error {
	if err := errors.Join(d.Unmount(), os.Remove(d.ImagePath)); err != nil {
		return err
	}
	return d.Format(ctx)
}

// CopyImage repeats the copy until no writeback has overlapped it, so that it shows one instant.
func (d *Disk) CopyImage(ctx context.Context, copyPath string) error {
	for {
		before, beforeErr := os.Stat(d.ImagePath)
		_, copyErr := subprocess.Run(ctx, "cp", "--sparse=always", d.ImagePath, copyPath)
		after, afterErr := os.Stat(d.ImagePath)
		if err := errors.Join(beforeErr, copyErr, afterErr); err != nil || before.ModTime().Equal(after.ModTime()) {
			return err
		}
	}
}

// DeleteRestartProof does to tmpfs what a reboot does. A proof contains the path of its log.
func (d *Disk) DeleteRestartProof() error {
	paths, err := filepath.Glob(restartProofPattern)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(d.MountPath+"/")) {
			err = errors.Join(err, os.RemoveAll(path)) // Another node's start may have deleted it as stale.
		}
	}
	return err
}
