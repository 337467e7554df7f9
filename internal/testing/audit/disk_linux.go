package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// fillFileSystem allocates all free blocks to file, which has fileBytes, and returns its new size.
func fillFileSystem(file *os.File, fileBytes int64) int64 {
	for chunkBytes := int64(1 << 30); chunkBytes >= 4096; {
		if unix.Fallocate(int(file.Fd()), 0, fileBytes, chunkBytes) == nil {
			fileBytes += chunkBytes
		} else {
			chunkBytes /= 2
		}
	}
	return fileBytes
}
