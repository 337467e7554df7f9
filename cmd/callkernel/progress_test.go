package main

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestProgressPrintsOneLogLinePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stderr strings.Builder
		stopProgress := (&cli{stderr: &stderr}).showProgress(func() string { return "query: 0 of 1 instances" })
		time.Sleep(65 * time.Second)
		stopProgress()
		lines := strings.Split(stderr.String(), "\n")
		assert.Len(t, lines, 7)
		assert.Equal(t, "query: 0 of 1 instances (10s)", lines[0])
		assert.Equal(t, "query: 0 of 1 instances (1m0s)", lines[5])
		assert.Empty(t, progressLinePattern.ReplaceAllString(stderr.String(), ""))
	})
}
