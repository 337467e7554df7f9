//go:build !linux

package main

import "os"

// fillFileSystem is unreachable, because disk.format fails without Linux.
func fillFileSystem(*os.File, int64) int64 { panic("the audit needs Linux") }
