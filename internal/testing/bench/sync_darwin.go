package bench

import "os"

// syncData makes the content of file durable. macOS has no cheaper call that flushes the drive.
func syncData(file *os.File) error { return file.Sync() }
