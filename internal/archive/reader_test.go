package archive_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
)

var writesFixture = flag.Bool("write-fixture", false, "write the fixtures of the current version of the archive's format")

const (
	fixtureKey = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
	// fixtureRowCount is the number of rows at the end of a fixture. Its file "times" has a time after the commit of each.
	fixtureRowCount = 6
)

func writeKeyFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "archive.key")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// A fixture has one chain with two bases of several parts. The second follows row 3, and row 5 is a large commit. Released builds have
// written such objects, so it never changes.
func TestWriteFixture(t *testing.T) {
	for _, name := range []string{"plain", "encrypted"} {
		if !*writesFixture {
			break
		}
		t.Run(name, func(t *testing.T) {
			s := newTestService(t, 1)
			if s.configs[0].KeepOldFormats = true; name == "encrypted" {
				s.config.KeyFile = writeKeyFile(t, fixtureKey)
			}
			minReplayBytes := int64(1 << 40)
			s.adjustLimits = func(limits *base.Limits) {
				limits.Replication.SliceBytes, limits.Archive.SegmentBytes, limits.Archive.PartBytes = 1<<10, 1<<10, 64<<10
				limits.Archive.MinReplayBytes, limits.Archive.MinBaseInterval, limits.CheckpointPages = minReplayBytes, 1, 1
			}
			var times []string
			for phase, rowSizes := range [][]int{{10, 10, 10}, {}, {10, 12 << 10, 10}} {
				minReplayBytes = []int64{1 << 40, 1, 1 << 40}[phase]
				s.startNodes()
				s.waitUntilArchived()
				for version := 1; phase == 1 && len(s.listFiles("bases")) == 1; version++ {
					s.execute(`PRAGMA user_version = ` + strconv.Itoa(version))
					s.waitUntilArchived()
				}
				for _, bodyBytes := range rowSizes {
					times = append(times, archive.FormatTime(s.insertRow(bodyBytes)))
					s.waitUntilArchived()
				}
				s.stopNodes()
			}
			require.Len(t, s.listFiles("bases"), 2)
			require.NoError(t, os.WriteFile(filepath.Join(s.directory, "times"), []byte(strings.Join(times, "\n")), 0o600))
			var content bytes.Buffer
			writer := zip.NewWriter(&content)
			require.NoError(t, writer.AddFS(os.DirFS(s.directory)))
			require.NoError(t, writer.Close())
			require.NoError(t, os.WriteFile(getFixturePath(archive.FormatVersion, name), content.Bytes(), 0o644))
		})
	}
}

func getFixturePath(version int, name string) string {
	return filepath.Join("testdata", "format-"+strconv.Itoa(version)+"-"+name+".zip")
}

// openFixture returns a service without nodes whose archive is a copy of the fixture, and the time of each row.
func openFixture(t *testing.T, version int, name string) (s *testService, times []time.Time) {
	s = newTestService(t, 1)
	fixture, err := zip.OpenReader(getFixturePath(version, name))
	require.NoError(t, err)
	defer fixture.Close()
	require.NoError(t, os.CopyFS(s.directory, fixture))
	content, err := os.ReadFile(filepath.Join(s.directory, "times"))
	require.NoError(t, err)
	for text := range strings.FieldsSeq(string(content)) {
		at, err := time.Parse(time.RFC3339Nano, text)
		require.NoError(t, err)
		times = append(times, at)
	}
	require.Len(t, times, fixtureRowCount)
	if name != "plain" {
		s.config.KeyFile = writeKeyFile(t, fixtureKey)
	}
	return s, times
}

func TestFixtureOfEveryVersionIsRestored(t *testing.T) {
	for version := 1; version <= archive.FormatVersion; version++ {
		for _, name := range []string{"plain", "encrypted"} {
			t.Run(getFixturePath(version, name), func(t *testing.T) {
				s, times := openFixture(t, version, name)
				for index, at := range times {
					s.requireRowCount(index+1, at)
				}
				s.requireRowCount(fixtureRowCount, time.Time{})
				inventory := s.buildInventory()
				assert.Empty(t, inventory.Problems)
				require.Len(t, inventory.Periods, 1)
				assert.Equal(t, 2, inventory.Periods[0].Bases)
			})
		}
	}
}

// Three nodes of release 6209476b have written this encrypted fixture. The instance moves after rows 1 and 3, and is forced after row 4.
func TestArchiveOfRelease6209476bIsRestoredWhole(t *testing.T) {
	s, times := openFixture(t, 1, "6209476b")
	for index, at := range times {
		s.requireRowCount(index+1, at)
	}
	s.requireRowCount(fixtureRowCount, time.Time{})
	s.requirePeriodsAreRestorable()
	assert.Len(t, s.buildInventory().Periods, 2)
}

// Whichever object is damaged or missing, a restore returns the right rows or an error, and the inventory reports it.
func TestNoDamageGivesWrongRows(t *testing.T) {
	for name, damage := range map[string]func(path string, content []byte) error{
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, content []byte) error { return os.WriteFile(path, content[:len(content)/2], 0o600) },
		"flipped": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, times := openFixture(t, archive.FormatVersion, "plain")
			refusalCount, paths := 0, s.listFiles("instances")
			for index, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, damage(path, bytes.Clone(content)))
				for expected, at := range map[int]time.Time{2: times[1], 5: times[4], fixtureRowCount: {}} {
					if rowCount, err := s.restoreRowCount(archive.Target{At: at}); err == nil {
						assert.Equal(t, expected, rowCount, path)
					} else {
						assert.Contains(t, []base.Code{base.CodeCorrupt, base.CodeExpired}, base.GetCode(err), "%s: %v", path, err)
						refusalCount++
					}
				}
				// Without a manifest, its pages look like those of an unfinished base. The first segment precedes every base's end.
				if isUndetectable := name == "missing" && (strings.Contains(path, "bases") || index == 0); !isUndetectable {
					assert.NotEmpty(t, s.buildInventory().Problems, path)
				}
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			assert.Greater(t, refusalCount, len(paths)/2)
		})
	}
}

func TestEarlierBaseReplacesDamagedOne(t *testing.T) {
	s, _ := openFixture(t, archive.FormatVersion, "plain")
	parts := s.listFiles("pages")
	require.NoError(t, os.Truncate(parts[len(parts)-1], 10))
	s.requireRowCount(fixtureRowCount, time.Time{})
	require.NoError(t, os.Truncate(parts[0], 10))
	_, err := s.restoreRowCount(archive.Target{})
	assert.ErrorContains(t, err, "the archive is damaged")
}

func TestErrorNamesTheStateBeforeTheDamage(t *testing.T) {
	s, _ := openFixture(t, archive.FormatVersion, "plain")
	segments := s.listFiles("log")
	for _, path := range segments[len(segments)-3:] {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, 10))
		_, err = s.restoreRowCount(archive.Target{})
		require.ErrorContains(t, err, "pass --at ")
		_, text, _ := strings.Cut(err.Error(), "pass --at ")
		at, err := time.Parse(time.RFC3339Nano, text)
		require.NoError(t, err)
		rowCount, err := s.restoreRowCount(archive.Target{At: at})
		require.NoError(t, err)
		assert.GreaterOrEqual(t, rowCount, 4)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestLostEndIsRefusedUnlessAnEarlierStateIsAllowed(t *testing.T) {
	s, times := openFixture(t, archive.FormatVersion, "plain")
	segments := s.listFiles("log")
	for rowCount := fixtureRowCount; rowCount > 4; segments = segments[:len(segments)-1] { // That passes each slice of the large commit.
		require.NoError(t, os.Remove(segments[len(segments)-1]))
		_, err := s.restoreRowCount(archive.Target{})
		require.ErrorContains(t, err, "the archive is incomplete")
		require.ErrorContains(t, err, "--allow-earlier")
		rowCount, err = s.restoreRowCount(archive.Target{AllowsEarlier: true})
		require.NoError(t, err)
	}
	s.requireRowCount(3, times[2])
}

func TestObjectOfAnotherNameOrVersionIsRefused(t *testing.T) {
	s, _ := openFixture(t, archive.FormatVersion, "plain")
	serviceDirectory := filepath.Dir(filepath.Dir(s.listFiles("nodes")[0]))
	require.NoError(t, os.CopyFS(filepath.Join(s.directory, "payments", "3f2a9c04d1e87b65"), os.DirFS(serviceDirectory)))
	_, err := s.openReader()
	require.ErrorContains(t, err, "000000000000de00, 3f2a9c04d1e87b65")
	reader, err := archive.OpenReader(s.ctx, archive.ReaderOptions{Store: s.store, Service: "payments", ServiceID: "3f2a9c04d1e87b65"})
	require.NoError(t, err)
	_, err = reader.PlanRestore(s.ctx, archive.Target{Instance: instanceName})
	require.ErrorContains(t, err, "copied from another name")
	require.NoError(t, os.RemoveAll(filepath.Join(s.directory, "payments", "3f2a9c04d1e87b65")))

	path := s.listFiles("bases")[1]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[4], content = archive.FormatVersion+1, content[:len(content)-8]
	checksum := xxhash.Sum64(append([]byte(filepath.ToSlash(path[len(s.directory)+1:])), content...))
	require.NoError(t, os.WriteFile(path, binary.LittleEndian.AppendUint64(content, checksum), 0o600))
	_, err = s.restoreRowCount(archive.Target{})
	assert.Equal(t, base.CodeUnsupportedVersion, base.GetCode(err))
}

func TestEncryptedArchiveNeedsEachOfItsKeys(t *testing.T) {
	const secondKey, secret = "ZYXWVUTSRQPONMLKJIHGFEDCBAzyxwvutsrqponmlkg=", "a text that no object may reveal"
	s := newTestService(t, 1)
	var times []time.Time
	for _, keys := range []string{fixtureKey, "\ufeff# rotated\r\n" + secondKey + "\r\n\r\n " + fixtureKey + "\r\n"} {
		s.config.KeyFile = writeKeyFile(t, keys)
		s.startNodes()
		s.waitUntilArchived()
		s.execute(`INSERT INTO rows (body) VALUES (?)`, secret)
		times = append(times, time.Now())
		s.waitUntilArchived()
		s.stopNodes()
	}
	s.requireRowCount(2, time.Time{})
	for _, path := range s.listFiles("payments") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotContains(t, string(content), secret[:12])
	}
	for keyFile, at := range map[string]time.Time{"": {}, writeKeyFile(t, fixtureKey): {}, writeKeyFile(t, secondKey): times[0]} {
		s.config.KeyFile = keyFile
		_, err := s.restoreRowCount(archive.Target{At: at})
		assert.ErrorContains(t, err, "is encrypted with key")
	}
}

func TestLoadKeysNamesTheMistake(t *testing.T) {
	for content, expected := range map[string]string{"": "has no key", "# only this\n": "has no key", fixtureKey + "\npassword": "line 2 of"} {
		_, err := archive.LoadKeys(writeKeyFile(t, content))
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), "password")
	}
}
