package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	terminalProgressInterval = time.Second
	logProgressInterval      = 10 * time.Second
	eraseLine                = "\r\x1b[K"
)

// showProgress prints the result of describe to stderr at intervals, until stop is called. A terminal gets one line, which stop erases.
// describe runs on another goroutine, and nothing else may print meanwhile.
func (c *cli) showProgress(describe func() string) (stop func()) {
	interval, format, suffix := logProgressInterval, "%s (%s)\n", ""
	if isTerminal(c.stderr) {
		interval, format, suffix = terminalProgressInterval, eraseLine+"%s (%s)", eraseLine
	}
	startTime, stopped := time.Now(), make(chan struct{})
	var printing sync.WaitGroup
	printing.Go(func() {
		for erasure := ""; ; erasure = suffix {
			select {
			case <-stopped:
				fmt.Fprint(c.stderr, erasure)
				return
			case <-time.After(interval):
				fmt.Fprintf(c.stderr, format, escapeText(describe()), time.Since(startTime).Round(time.Second))
			}
		}
	})
	return func() {
		close(stopped)
		printing.Wait()
	}
}

// isTerminal reports whether output is a character device.
func isTerminal(output io.Writer) bool {
	file, isFile := output.(interface{ Stat() (os.FileInfo, error) })
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
