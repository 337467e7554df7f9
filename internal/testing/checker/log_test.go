package checker

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func appendToLog(t *testing.T, path string, history History) {
	t.Helper()
	log, err := OpenLog(path)
	require.NoError(t, err)
	history.Replay(log)
	require.NoError(t, log.Close())
}

func readHistory(t *testing.T, path string) (history History) {
	t.Helper()
	require.NoError(t, ReadLog(path, &history))
	return history
}

func editFile(t *testing.T, path string, edit func(data []byte)) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(data)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestLogSurvivesSIGKILL(t *testing.T) {
	const pathVariable = "CHECKER_TEST_LOG"
	history := buildManyCalls(2000, func(int) bool { return true })
	if path := os.Getenv(pathVariable); path != "" {
		log, err := OpenLog(path)
		require.NoError(t, err)
		history.Replay(log)
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	path := filepath.Join(t.TempDir(), "history")
	writer := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	writer.Env = append(os.Environ(), pathVariable+"="+path)
	require.EqualError(t, writer.Run(), "signal: killed")
	assert.Equal(t, history, readHistory(t, path))
}

func TestLogContinuesAfterTornRecord(t *testing.T) {
	path, history := filepath.Join(t.TempDir(), "history"), completeEvents(buildDoneCall())
	appendToLog(t, path, history[:4])
	editFile(t, path, func(data []byte) { clear(data[len(bytes.TrimRight(data, "\x00"))-3:]) })
	appendToLog(t, path, history[3:])
	assert.Equal(t, history, readHistory(t, path))
}

func TestReadLogRejectsDamageBeforeTheTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	appendToLog(t, path, buildManyCalls(20, func(int) bool { return true }))
	editFile(t, path, func(data []byte) { data[100]++ })
	require.ErrorContains(t, ReadLog(path, new(History)), "data follows a damaged record")
}

func BenchmarkLogRecord(b *testing.B) {
	log, err := OpenLog(filepath.Join(b.TempDir(), "history"))
	require.NoError(b, err)
	event := completeEvents(buildDoneCall())[5]
	for b.Loop() {
		log.Record(event)
	}
	require.NoError(b, log.Close())
}
