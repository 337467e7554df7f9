package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/s3server"
)

const archiveDirectory = "archive"

// archiveFault makes the archive fail for nodes, until undo is called.
type archiveFault func(nodes []*node) (undo func())

// createDirectoryArchive gives each node its own link to one file system. A fault breaks those links, or fills the file system.
func createDirectoryArchive(d *driver) []archiveFault {
	runShell("mkdir " + archiveDirectory + "; mount -t tmpfs -o size=2g tmpfs " + archiveDirectory)
	requireNoError(os.Setenv("CALLKERNEL_ARCHIVE", archiveDirectory))
	setLinks := func(nodes []*node, target string) {
		for _, n := range nodes {
			requireNoError(os.Symlink(target, "link"))
			requireNoError(os.Rename("link", n.ArchiveDirectory))
		}
	}
	for _, n := range d.nodes {
		n.ArchiveDirectory = "archive-of-" + n.Name
	}
	setLinks(d.nodes, archiveDirectory)
	breakLinks := func(nodes []*node) func() {
		setLinks(nodes, os.DevNull)
		return func() { setLinks(nodes, archiveDirectory) }
	}
	fillFileSystem := func([]*node) func() {
		// The remount fails if the nodes have written more than the margin since df.
		runShell(`until mount -o remount,size=$(($(df --output=used -k archive | tail -n 1) + 64))k archive; do :; done`)
		return func() { runShell(`mount -o remount,size=2g archive`) }
	}
	return []archiveFault{breakLinks, fillFileSystem}
}

// createBucketArchive gives each node its own proxy to one encrypted bucket. A fault replaces the handlers of those proxies.
func createBucketArchive(d *driver) []archiveFault {
	serverLog, err := os.Create(filepath.Join(d.outputDirectory, "s3.log"))
	requireNoError(err)
	requireNoError(os.Mkdir("s3", 0o700))
	address, _, err := s3server.Start("s3", serverLog) // It ends with the scenario's process namespace.
	requireNoError(err)
	formatLocation := func(address string) string {
		return "s3://" + s3server.Bucket + "/audit" + s3server.FormatParameters(address)
	}
	d.settings.ArchiveKeyFile = writeKeyFile("archive.key")
	for name, value := range s3server.Environment {
		requireNoError(os.Setenv(name, value))
	}
	requireNoError(os.Setenv("CALLKERNEL_ARCHIVE", formatLocation(address)))
	requireNoError(os.Setenv("CALLKERNEL_ARCHIVE_KEY", d.settings.ArchiveKeyFile))

	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	handlers := map[*node]*atomic.Pointer[http.HandlerFunc]{}
	for index, n := range d.nodes {
		port, handler := strconv.Itoa(9100+index), new(atomic.Pointer[http.HandlerFunc])
		n.ArchiveBucket, handlers[n] = formatLocation(net.JoinHostPort(driverIP, port)), handler
		serveHTTP(port, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if faulty := handler.Load(); faulty != nil {
				(*faulty)(w, r)
			} else {
				proxy.ServeHTTP(w, r)
			}
		}))
	}
	var faults []archiveFault
	for _, handler := range d.newFaultyBucketHandlers(proxy) {
		faults = append(faults, func(nodes []*node) func() {
			setHandlers := func(handler *http.HandlerFunc) {
				for _, n := range nodes {
					handlers[n].Store(handler)
				}
			}
			setHandlers(&handler)
			return func() { setHandlers(nil) }
		})
	}
	return faults
}

// newFaultyBucketHandlers returns handlers that refuse a request, delay it, lose its response, or apply it seconds after refusing it.
func (d *driver) newFaultyBucketHandlers(proxy http.Handler) []http.HandlerFunc {
	refuse := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	forwardAfter := func(delay time.Duration, r *http.Request) (forward func(http.ResponseWriter)) {
		body, err := io.ReadAll(r.Body)
		clone := r.Clone(context.Background()) // The request arrives even if its sender has died.
		clone.Body = io.NopCloser(bytes.NewReader(body))
		return func(w http.ResponseWriter) {
			if time.Sleep(delay); err == nil {
				proxy.ServeHTTP(w, clone)
			}
		}
	}
	return []http.HandlerFunc{
		refuse,
		func(w http.ResponseWriter, r *http.Request) { forwardAfter(d.drawDuration(0, 4*time.Second), r)(w) },
		func(w http.ResponseWriter, r *http.Request) {
			forwardAfter(0, r)(httptest.NewRecorder())
			refuse(w, r)
		},
		func(w http.ResponseWriter, r *http.Request) {
			go forwardAfter(d.drawDuration(time.Second, 8*time.Second), r)(httptest.NewRecorder())
			refuse(w, r)
		},
	}
}

func writeKeyFile(path string) string {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	requireNoError(os.WriteFile(path, fmt.Appendf(nil, "%x\n", key), 0o600))
	return path
}

// newArchiveFaultLoop returns a task that makes the archive fail for one or all nodes of calleeService.
func (d *driver) newArchiveFaultLoop(faults []archiveFault) func(context.Context) {
	return d.newClosedLoop(8*time.Second, func() {
		nodes, index := d.listNodes(calleeService), d.drawIndex(len(faults))
		nodes = drawItem(d, nodes, []*node{drawItem(d, nodes...)})
		d.recordFault(faultArchive, fmt.Sprint("kind ", index, " at ", nodes[0].Name, " of ", len(nodes)), func() {
			defer faults[index](nodes)()
			time.Sleep(d.drawDuration(time.Second, 6*time.Second))
		})
	})
}
