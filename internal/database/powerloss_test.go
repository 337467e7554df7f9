package database

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// crashImage is what a power loss can leave of a database.
type crashImage struct {
	// files is indexed by the suffix of the file name.
	files map[string][]byte
	// commitCount is the number of commits that had returned.
	commitCount int64
}

// crashRecorder takes a crashImage just before each sync of the database at path completes. Unlike
// faultDisk, it works on the operating system's files.
type crashRecorder struct {
	t                      *testing.T
	path                   string
	commitCount, syncCount atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	synced map[string][]byte
	// syncedAt numbers the syncs by their start. One that ends late does not undo a later one.
	syncedAt map[string]int64
	images   []crashImage
}

func (r *crashRecorder) readFile(suffix string) []byte {
	content, err := os.ReadFile(r.path + suffix)
	assert.NoError(r.t, err)
	return content
}

func (r *crashRecorder) commitItem(db *DB) {
	// Every eighth row is large enough to start a background copy.
	commitStatement(r.t, db, "INSERT INTO items (body) VALUES (randomblob(iif(? % 8 = 0, 30000, 1500)))", r.commitCount.Load())
	r.commitCount.Add(1)
}

// handleWrite keeps a write from starting while an image is taken.
func (r *crashRecorder) handleWrite(name string, _ int64, _ int) error {
	if !strings.HasSuffix(name, "-wal") {
		time.Sleep(rand.N(time.Millisecond)) // Commits can overtake the copy.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return nil
}

func (r *crashRecorder) handleSync(name string) error {
	suffix := strings.TrimPrefix(filepath.Base(name), filepath.Base(r.path))
	startIndex := r.syncCount.Add(1)
	content := r.readFile(suffix) // A sync covers only the writes that precede its start.
	if suffix == "" {
		time.Sleep(rand.N(10 * time.Millisecond))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err := os.Stat(r.path + "-wal"); err != nil {
		delete(r.synced, "-wal") // Its removal has been synced.
	}
	if image := (crashImage{map[string][]byte{}, r.commitCount.Load()}); image.commitCount > 0 {
		for suffix, synced := range r.synced {
			image.files[suffix] = mixSectors(synced, r.readFile(suffix))
		}
		r.images = append(r.images, image)
	}
	if startIndex > r.syncedAt[suffix] {
		r.synced[suffix], r.syncedAt[suffix] = content, startIndex
	}
	return nil
}

// mixSectors returns synced with none, about half or all of the sectors of cached written over it.
func mixSectors(synced, cached []byte) []byte {
	const sectorBytes = 512
	mixed, writtenShare := bytes.Clone(synced), float64(rand.IntN(3))/2
	for start := 0; start < len(cached); start += sectorBytes {
		if end := min(start+sectorBytes, len(cached)); rand.Float64() < writtenShare {
			mixed = append(mixed, make([]byte, max(end-len(mixed), 0))...)
			copy(mixed[start:], cached[start:end])
		}
	}
	return mixed
}

func requireRecovery(t *testing.T, image crashImage) {
	t.Helper()
	path := newTestPath(t)
	for suffix, content := range image.files {
		require.NoError(t, os.WriteFile(path+suffix, content, base.FileMode))
	}
	db, err := Open(Options{Path: path})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	requireIntegrity(t, db)
	require.GreaterOrEqual(t, queryIntegers(t, db, "SELECT count(*) FROM items")[0], image.commitCount)
}

func TestEveryCommitSurvivesPowerLossOnSystemFiles(t *testing.T) {
	const checkpointCount = 12
	recorder := &crashRecorder{t: t, path: newTestPath(t), synced: map[string][]byte{}, syncedAt: map[string]int64{}}
	options := newHookedOptions(recorder.path, base.FileHooks{BeforeWrite: recorder.handleWrite, BeforeSync: recorder.handleSync})
	options.CheckpointPages, options.Wake = testCheckpointPages, func() {}
	db := openTestDB(t, options)

	for db.GetStats().Checkpoints < checkpointCount {
		recorder.commitItem(db)
	}
	require.NoError(t, db.Close())

	require.Greater(t, int64(len(recorder.images)), recorder.commitCount.Load())
	for _, image := range recorder.images {
		requireRecovery(t, image)
	}
}
