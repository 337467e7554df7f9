package directory_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const paymentsLock = `# Written by callkernel. Distribute it with the directory, keep it in version control, and do not edit it.
version: 1
service: payments
instances:
  - name: payments-1
    shards: 512-1023
  - name: payments-2
    shards: 0-511
  - name: payments-4
schedule_owner: payments-2
removed:
  - payments-3
generations:
  payments-1: 2
replaces:
  - 00000000000000ab
id: "0000000000000123"
`

func newLockSnapshot(t *testing.T) *directory.Snapshot {
	t.Helper()
	snapshot, err := directory.NewWithServices([]directory.Service{{Name: "trucks", Instances: 12, Keyed: true, DNS: "trucks:7000"}},
		directory.Instance{Name: "payments-1", Service: "payments", Address: "a:1", Shards: "512-1023"},
		directory.Instance{Name: "payments-2", Service: "payments", Address: "a:2", Shards: "0-511"})
	require.NoError(t, err)
	return snapshot
}

func TestLockFileFormatIsStable(t *testing.T) {
	lock := newLockSnapshot(t).NewLock("payments", 0x123).
		WithInstances("payments-4", "payments-3").WithRemoved("payments-3").WithGeneration("payments-1", 2).WithReplaced(0xab)
	assert.Equal(t, paymentsLock, string(lock.Marshal()))
	for _, text := range []string{paymentsLock, strings.ReplaceAll(paymentsLock, `"`, ""), strings.ReplaceAll(paymentsLock, "\n", "\r\n")} {
		parsed, err := directory.ParseLock("lock", []byte(text))
		require.NoError(t, err)
		assert.True(t, lock.Equals(parsed))
	}
}

func TestLockWithInstanceCountHasDerivedInstances(t *testing.T) {
	lock, err := directory.ParseLock("lock", newLockSnapshot(t).NewLock("trucks", 1).Marshal())
	require.NoError(t, err)
	assert.Equal(t, "trucks.0", lock.ScheduleOwner)
	for name, expected := range map[string]bool{"trucks.0": true, "trucks.11": true, "trucks.12": false, "trucks.01": false, "3": false} {
		assert.Equal(t, expected, lock.HasInstance(name), name)
	}
}

func TestTruncatedLockIsInvalid(t *testing.T) {
	for length := range len(paymentsLock) - len("\n") {
		_, err := directory.ParseLock("lock", []byte(paymentsLock[:length]))
		require.Equal(t, base.CodeInvalidArgument, base.GetCode(err), "length %d", length)
	}
}

func TestInvalidLockNamesLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"version: 1", "version: 2", "lock:2: the lock has version 2"},
		{"removed:", "drained:", `lock:11: unknown key "drained"`},
		{"0-511", "0-512", `lock:4: instance "payments-2": another instance owns shards 512 too`},
		{"0-511", "0-500", "lock:4: no instance owns shards 501-511"},
		{"- payments-3", "- payments-4", `lock:4: instance "payments-4" appears twice`},
		{"owner: payments-2", "owner: payments-3", `lock:10: schedule_owner "payments-3" is not an instance`},
		{"payments-1: 2", "payments-9: 2", `lock:13: "payments-9" has a generation`},
		{"00000000000000ab", "0000000000000123", "lock:15: the lock replaces its own id"},
		{`"0000000000000123"`, "123", `service id "123" is not a positive number of 16 hexadecimal digits`},
		{`"0000000000000123"`, directory.DevelopmentID.String(), "lock:17: the lock has the id of development mode"},
	} {
		_, err := directory.ParseLock("lock", []byte(strings.Replace(paymentsLock, test.old, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestOutdatedLockChangesNothing(t *testing.T) {
	snapshot := newLockSnapshot(t)
	first := snapshot.NewLock("payments", 1)
	grown := first.WithInstances("payments-3").WithGeneration("payments-1", 1)
	drained := grown.WithRemoved("payments-3").WithGeneration("payments-1", 2)
	replacement := snapshot.NewLock("payments", 3).WithReplaced(1)
	history := []*directory.Lock{first, grown, drained, replacement}
	for acceptedIndex, accepted := range history {
		for receivedIndex, received := range history {
			merged, err := accepted.Merge(received)
			require.NoError(t, err)
			assert.Equal(t, history[max(acceptedIndex, receivedIndex)], merged)
		}
	}
}

func TestContradictoryLockIsRefused(t *testing.T) {
	accepted := newLockSnapshot(t).NewLock("payments", 1)
	_, err := accepted.Merge(newLockSnapshot(t).NewLock("payments", 3))
	require.ErrorContains(t, err, "does not replace the accepted id 0000000000000001")
	moved, err := directory.New(directory.Instance{Name: "payments-2", Service: "payments", Address: "a:2"})
	require.NoError(t, err)
	_, err = accepted.Merge(moved.NewLock("payments", 1))
	require.ErrorContains(t, err, "shards or schedule owner differ")
}

func TestInvalidLockFileAffectsOnlyItsService(t *testing.T) {
	snapshot, path := newLockSnapshot(t), filepath.Join(t.TempDir(), "directory.yaml")
	assert.Empty(t, snapshot.LoadLocks(path))
	lock := snapshot.NewLock("trucks", 1)
	require.NoError(t, directory.SaveLock(path, lock))
	require.NoError(t, os.WriteFile(path+".payments.lock", lock.Marshal(), 0o600))
	locks := snapshot.LoadLocks(path)
	assert.Equal(t, lock, locks["trucks"].Lock)
	assert.Same(t, locks["trucks"].Lock, snapshot.WithLocks(locks).LoadLocks(path)["trucks"].Lock, "an unchanged file is not parsed again")
	assert.ErrorContains(t, locks["payments"].Err, `is the lock of service "trucks", not of "payments"`)
}
