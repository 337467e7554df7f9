package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// maxErasureTime is the manual's bound for the files of a running node.
const maxErasureTime = 3 * time.Minute

// runPurgeScenario purges the calls of all customers but the first, under faults, and searches all files for their markers.
func runPurgeScenario(d *driver) {
	createDirectoryArchive(d)
	d.settings.SecureDelete, d.settings.ArchiveRetention = true, 20*time.Second
	d.startServices()
	var markers []string
	for range 12 {
		markers = append(markers, rand.Text())
	}
	kept, purged := markers[:1], markers[1:]
	runPhase(d.loadDuration/3, d.addNodeFaults(d.newDepositLoop(30), newOpenLoop(100*time.Millisecond, func() {
		r, marker := d.newRequest(), markers[d.drawIndex(len(markers))]
		r.Account, r.Text, r.Count = marker, strings.Repeat(marker, drawItem(d, 1, 10, 1000)), d.drawIndex(4)
		r.FailsUntil = drawItem(d, time.Time{}, time.Time{}, time.Now().Add(time.Hour))
		d.finishCall(d.startLabelledCall(batchMethod, r))
	}))...)
	for _, directory := range []string{"data", archiveDirectory} {
		d.expectEqual(promisePurge, "whether "+directory+" has the markers before the purge", true, len(findMarkers(directory, purged)) > 0)
	}
	var purgedAt time.Time
	runPhase(d.loadDuration/4, d.addNodeFaults(d.newDepositLoop(30), func(context.Context) {
		for _, marker := range purged {
			time.Sleep(d.drawDuration(0, time.Second))
			d.interruptAndRepeatCommand("purge", "--label", accountLabel+"="+marker, "--yes")
		}
		purgedAt = time.Now()
	})...)
	d.expectPurgedCalls(purged)

	// The archive replaces a base copy only after a commit.
	ctx, stopLoad := context.WithCancel(context.Background())
	runConcurrently(func() {
		d.newClosedLoop(2*time.Second, func() {
			d.callEveryInstance(broadcastMethod, d.newPath("broadcast"))
			for range 10 {
				d.finishCall(d.startCall(notifyMethod, d.newRequest(), ""))
			}
		})(ctx)
	}, func() {
		defer stopLoad()
		d.expectErasure(purged, purgedAt)
	})
	backup, _ := d.saveBackup()
	d.requireCommand("restore", "-s", calleeService, "--to", "restored")
	for _, directory := range []string{backup, "restored"} {
		d.expectEqual(promisePurge, "the files in "+directory+" with a purged marker", []string{}, findMarkers(directory, purged))
		d.expectEqual(promisePurge, "whether "+directory+" has the marker that was not purged", true, len(findMarkers(directory, kept)) > 0)
	}
	d.waitForOpenCalls()
	d.recordEffects()
}

// expectPurgedCalls repeats the submission of each purged call, and tries to re-drive it.
func (d *driver) expectPurgedCalls(purged []string) {
	for _, c := range slices.Clone(d.record.Calls) {
		if !slices.Contains(purged, c.Request.Account) {
			continue
		}
		var repeated callResponse
		d.sendRequest(callerService, http.MethodPost, "/labelled/"+c.Method, c.Request.Key, c.Request, &repeated)
		d.expectEqual(promisePurge, "the id for the repeated key of a purged call", c.ID, repeated.ID)
		response := d.getCall(c.ID)
		d.expectEqual(promisePurge, "the state of the purged call "+c.ID, c.Outcome.State, response.State)
		d.expectEqual(promisePurge, "whether the purged call "+c.ID+" has response_error", response.State == stateDone, response.ResponseError != nil)
		if response.State == stateFailed && d.drawIndex(10) == 0 {
			d.expectExitCode(promisePurge, exitFailure, "redrive", c.ID)
		}
	}
}

// expectErasure waits for the erasure in the nodes' files and in the archive. The manual allows the latter two more days.
func (d *driver) expectErasure(markers []string, purgedAt time.Time) {
	deadline := time.Now().Add(maxErasureTime)
	for _, directory := range []string{archiveDirectory, "data"} {
		files := findMarkers(directory, markers)
		for ; len(files) > 0 && time.Now().Before(deadline); files = findMarkers(directory, markers) {
			time.Sleep(5 * time.Second)
		}
		fmt.Printf("  %s has %d files with a marker %v after the last purge\n", directory, len(files), time.Since(purgedAt).Round(time.Second))
		if directory != archiveDirectory {
			d.expectEqual(promisePurge, "the nodes' files with a purged marker", []string{}, files)
		}
	}
}

// findMarkers returns the files that contain one of the markers. Compression keeps the first occurrence of a random marker.
func findMarkers(directory string, markers []string) (paths []string) {
	requireNoError(filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // It is a directory, or a node has deleted it.
		if slices.ContainsFunc(markers, func(marker string) bool { return bytes.Contains(content, []byte(marker)) }) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}
