package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
)

var greet = callkernel.NewMethod[string, string]("payments", "greet", callkernel.WithOptionalRoutingKey())

// handleGreeting copies the request into a step, and into the response or the error.
func handleGreeting(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	_, err := callkernel.Do(ctx, run, "copy", func(context.Context) (string, error) { return request, nil })
	if err == nil && strings.HasSuffix(request, "!") {
		err = callkernel.Permanent(errors.New(request[:40]))
	}
	return func(context.Context, *callkernel.Tx) (string, error) { return request, nil }, err
}

// listObjectsWith decompresses each object, since the bytes of its file need not have text.
func (s *testService) listObjectsWith(text string) (names []string) {
	s.t.Helper()
	for _, path := range slices.Concat(s.listFiles("bases"), s.listFiles("pages"), s.listFiles("log"), s.listFiles("marks")) {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return s.listObjectsWith(text) // The retention has deleted it, and the listing may lack its replacement.
		}
		require.NoError(s.t, err)
		name := filepath.ToSlash(path[len(s.directory)+1:])
		content, err := archive.OpenObject(nil, name, data, nil)
		require.NoError(s.t, err)
		if bytes.Contains(content, []byte(text)) {
			names = append(names, name)
		}
	}
	return names
}

// greetCustomer completes a done call and a failed one, each of which has address in its payloads, its label and its key.
func (s *testService) greetCustomer(address string) {
	s.t.Helper()
	for _, suffix := range []string{".", "!"} {
		id, err := greet.Submit(s.ctx, s.nodes[0], address+suffix, strings.Repeat(address, 1000)+suffix, callkernel.WithLabel("customer", address))
		require.NoError(s.t, err)
		_, err = greet.WaitAt(s.ctx, s.nodes[0], id)
		require.Equal(s.t, suffix == "!", err != nil, "%v", err)
	}
}

func (s *testService) purgeCustomer(address string) {
	s.t.Helper()
	s.waitUntil("both calls and runs are purged", func() bool {
		_, kernel := s.waitForRunner()
		report, err := kernel.Purge(s.ctx, callkernel.PurgeRequest{Labels: map[string]string{"customer": address}})
		if err == nil && len(report.Calls) == 2 {
			report, err = kernel.Purge(s.ctx, callkernel.PurgeRequest{Calls: report.Calls})
		}
		return err == nil && len(report.Runs) == 2
	})
}

// No application commits after the purge, so nothing else causes the base copy that replaces the earlier objects.
func TestPurgedContentLeavesTheArchiveAfterItsRetention(t *testing.T) {
	for name, hasOutage := range map[string]bool{"content in a base": false, "content and purge in one segment": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestService(t, 3)
			s.config.Retention = time.Second
			s.adjustLimits = func(limits *base.Limits) { limits.Replication.ErasureInterval = 100 * time.Millisecond }
			for index := range s.configs {
				config, setUp := &s.configs[index], s.configs[index].Setup
				config.SecureDelete, config.Setup = true, func(ctx context.Context, k *callkernel.Kernel) error {
					greet.Handle(k, handleGreeting)
					return setUp(ctx, k)
				}
			}
			s.startNodes()
			s.greetCustomer("bob@example.com")
			s.waitUntilArchived()
			s.store.isFull.Store(hasOutage)
			s.greetCustomer("ada@example.com")
			s.waitUntil("a base has the address", func() bool {
				s.insertRow(10)
				return hasOutage || slices.ContainsFunc(s.listObjectsWith("ada@"), func(name string) bool { return strings.Contains(name, "/pages/") })
			})
			s.purgeCustomer("ada@example.com")
			s.store.isFull.Store(false)
			s.waitUntilArchived()

			s.waitUntil("no object has the address", func() bool { return len(s.listObjectsWith("ada@")) == 0 })
			require.NotEmpty(t, s.listObjectsWith("bob@"))
			s.stopNodes()
			s.requireRowCount(s.rowCount, time.Time{})
		})
	}
}
