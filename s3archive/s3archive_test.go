package s3archive_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/testing/s3server"
	"github.com/gulmarfreight/callkernel/s3archive"
)

func listNames(t *testing.T, store callkernel.ArchiveStore, prefix, startAfter string, limit int) (names []string) {
	t.Helper()
	objects, err := store.List(t.Context(), prefix, startAfter, limit)
	require.NoError(t, err)
	for _, object := range objects {
		names = append(names, object.Name)
		assert.WithinDuration(t, time.Now(), object.ModifiedAt, time.Hour)
	}
	return names
}

// checkStore checks the contract of callkernel.ArchiveStore on an empty store.
func checkStore(t *testing.T, store callkernel.ArchiveStore) {
	ctx := t.Context()
	assert.Empty(t, listNames(t, store, "a/", "", 10))
	_, err := store.Get(ctx, "a/missing")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, store.Delete(ctx, "a/missing"))

	names := []string{"a/00/log/000/001-a", "a/00/log/000/002-a", "a/00/log/001/000-a", "a/00/pages/1/0", "a/01/log/000/001-a", "a/bases/1"}
	for _, name := range slices.Backward(append(names, "ab/other")) {
		require.NoError(t, store.Put(ctx, name, []byte(name)))
	}
	assert.Equal(t, names, listNames(t, store, "a/", "", 10))
	assert.Equal(t, names[:2], listNames(t, store, "a/", "", 2))
	for index, name := range names {
		assert.Equal(t, names[index+1:], append([]string{}, listNames(t, store, "a/", name, 10)...), "after %s", name)
	}
	assert.Equal(t, names[1:3], listNames(t, store, "a/00/log/", "a/00/log/000/002", 10))
	assert.Equal(t, names[2:3], listNames(t, store, "a/00/log/", "a/00/log/000/fff", 10))
	assert.Equal(t, names[4:5], listNames(t, store, "a/", "a/000", 1))

	large := bytes.Repeat([]byte("0123456789"), 900_000)
	require.NoError(t, store.Put(ctx, names[0], large))
	content, err := store.Get(ctx, names[0])
	require.NoError(t, err)
	assert.True(t, bytes.Equal(large, content))
	objects, err := store.List(ctx, "a/", "", 1)
	require.NoError(t, err)
	assert.EqualValues(t, len(large), objects[0].Size)
	for _, name := range names {
		require.NoError(t, store.Delete(ctx, name))
	}
	assert.Empty(t, listNames(t, store, "a/", "", 10))

	const count = 1100 // S3 returns at most 1,000 keys in a response.
	for index := range count {
		require.NoError(t, store.Put(ctx, fmt.Sprintf("b/%02d/%04d", index/300, index), []byte{1}))
	}
	assert.Len(t, listNames(t, store, "b/", "", 2*count), count)
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_, err = store.List(ended, "b/", "", 10)
	assert.Error(t, err, "an empty result would look like the end of the archive")
}

func TestDirectoryFollowsTheContract(t *testing.T) {
	store, err := archive.NewDirectoryStore(t.TempDir() + "/new")
	require.NoError(t, err)
	checkStore(t, store)
}

func TestBucketFollowsTheContract(t *testing.T) {
	parameters := s3server.StartServer(t)
	store, err := s3archive.Open("s3://" + s3server.Bucket + "/some/prefix/" + parameters)
	require.NoError(t, err)
	checkStore(t, store)

	missing, err := s3archive.Open("s3://missing-bucket" + parameters)
	require.NoError(t, err)
	_, err = missing.Get(t.Context(), "a/b")
	require.ErrorContains(t, err, "NoSuchBucket")
	assert.NotErrorIs(t, err, fs.ErrNotExist)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	denied, err := s3archive.Open("s3://" + s3server.Bucket + parameters)
	require.NoError(t, err)
	assert.ErrorContains(t, denied.Put(t.Context(), "a/b", []byte{1}), "SignatureDoesNotMatch")
}

func TestOpenNamesTheMistakeInALocation(t *testing.T) {
	for location, expected := range map[string]string{
		"backups/callkernel":                          "s3://BUCKET/PREFIX",
		"s3://user:secret@backups":                    "s3://BUCKET/PREFIX",
		"s3:///callkernel?endpoint=http://127.0.0.1":  "Bucket name cannot be empty",
		"s3://backups?endpoint=127.0.0.1:9000":        "https://HOST[:PORT]",
		"s3://backups?endpoint=http://127.0.0.1/path": "https://HOST[:PORT]",
		"s3://backups?regoin=eu":                      `"regoin"`,
	} {
		_, err := s3archive.Open(location)
		require.ErrorContains(t, err, expected, location)
		assert.False(t, strings.Contains(err.Error(), "secret"))
	}
}
