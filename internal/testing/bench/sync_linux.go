package bench

import (
	"os"
	"syscall"
)

// syncData makes the content of file durable without its timestamps.
func syncData(file *os.File) error { return syscall.Fdatasync(int(file.Fd())) }
