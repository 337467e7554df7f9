// Command restore measures "callkernel restore" of one large instance from a directory, in turns with a synced copy of its file.
//
// The archive has a base copy, and then updates of random rows. The command prints each duration and the peak memory, and fails if the restore
// is slower than half the copy or takes more than 256 MiB. It needs about four times --table-bytes of disk.
package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	_ "modernc.org/sqlite"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

const (
	rowBytes, rowsPerCommit = 1000, 4000
	updatesPerCommit        = 100
	maxMemoryBytes          = 256 << 20
	minSpeedRatio           = 0.5
	repetitionCount         = 3
)

var (
	program     = flag.String("callkernel", "callkernel", "path of the command")
	tableBytes  = flag.Int64("table-bytes", 2e9, "size of the table's values")
	randomShare = flag.Float64("random-share", 0.5, "share of each value that is random, and so cannot be compressed")
	updateCount = flag.Int("updates", 100_000, "number of rows that are updated after the base copy")
	isLogOnly   = flag.Bool("log-only", false, "archive the table while it is filled, so that no base copy has it")
	isEncrypted = flag.Bool("encrypted", true, "encrypt the archive")
	parentPath  = flag.String("directory", "", "where the temporary directory is created")
)

type report struct {
	DatabaseBytes  int64     `json:"database_bytes"`
	CopySeconds    []float64 `json:"copy_seconds"`
	RestoreSeconds []float64 `json:"restore_seconds"`
	// SpeedRatio is the median duration of the copy over that of the restore.
	SpeedRatio float64 `json:"speed_ratio"`
	PeakRSSMiB int64   `json:"peak_rss_mib"`
}

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "restore:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) error {
	root, err := os.MkdirTemp(*parentPath, "callkernel-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	config := &callkernel.ArchiveConfig{Directory: filepath.Join(root, "archive")}
	args := []string{"restore", "-s", "ledger", "--archive", config.Directory, "--to", filepath.Join(root, "restored")}
	if *isEncrypted {
		key := make([]byte, 32)
		_, _ = rand.Read(key) // It never fails.
		config.KeyFile = filepath.Join(root, "archive.key")
		args, err = append(args, "--archive-key", config.KeyFile), os.WriteFile(config.KeyFile, []byte(hex.EncodeToString(key)), 0o600)
	}
	path := filepath.Join(root, "ledger-1.db")
	var firstConfig *callkernel.ArchiveConfig
	if *isLogOnly {
		firstConfig = config
	}
	if err := errors.Join(err, runKernel(ctx, path, firstConfig, fillTable), runKernel(ctx, path, config, updateRows)); err != nil {
		return err
	}
	var result report
	for range repetitionCount {
		if err := measureOnce(ctx, root, path, args, &result); err != nil {
			return err
		}
	}
	getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	result.SpeedRatio = getMedian(result.CopySeconds) / getMedian(result.RestoreSeconds)
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	if result.SpeedRatio < minSpeedRatio || result.PeakRSSMiB<<20 > maxMemoryBytes {
		return fmt.Errorf("the restore needs a speed ratio of at least %v, in at most %d MiB", minSpeedRatio, maxMemoryBytes>>20)
	}
	return nil
}

func runKernel(ctx context.Context, path string, archive *callkernel.ArchiveConfig, use func(context.Context, *callkernel.Kernel) error) error {
	addresses, release, err := loopback.ReserveAddresses(1)
	if err != nil {
		return err
	}
	defer release()
	directory, err := callkernel.NewDirectory(callkernel.Instance{Name: "ledger-1", Service: "ledger", Address: addresses[0]})
	if err != nil {
		return err
	}
	ctx = base.WithEnvironment(ctx, base.Environment{AdjustLimits: func(limits *base.Limits) {
		limits.Archive.BaseBytesPerSecond, limits.Archive.MinBaseInterval = 1<<30, time.Hour
	}})
	k, err := callkernel.Open(ctx, callkernel.Config{
		Instance: "ledger-1", Path: path, Directory: directory, Insecure: true, Development: true, Archive: archive,
	})
	if err != nil {
		return err
	}
	if err = k.Start(ctx); err == nil {
		err = use(ctx, k)
	}
	return errors.Join(err, k.Shutdown(ctx))
}

func executeStatement(ctx context.Context, k *callkernel.Kernel, statement string, args ...any) error {
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, statement, args...)
		return err
	})
}

func fillTable(ctx context.Context, k *callkernel.Kernel) error {
	err := executeStatement(ctx, k, `CREATE TABLE entries (id INTEGER PRIMARY KEY, revision INTEGER, noise BLOB, note TEXT)`)
	randomBytes := int(*randomShare * rowBytes)
	for byteCount := int64(0); err == nil && byteCount < *tableBytes; byteCount += rowBytes * rowsPerCommit {
		err = executeStatement(ctx, k, `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?1)
			INSERT INTO entries (revision, noise, note) SELECT 100, randomblob(?2), printf('%.*c', ?3, 'x') FROM numbers`,
			rowsPerCommit, randomBytes, rowBytes-randomBytes)
	}
	return err
}

func waitUntilArchived(ctx context.Context, k *callkernel.Kernel) error {
	for ; ; time.Sleep(100 * time.Millisecond) {
		stats, err := k.GetStats(ctx)
		if err != nil {
			return err
		}
		if archive := stats.Node.Replicas[0].Archive; archive != nil && archive.Problem != "" {
			return errors.New(archive.Problem)
		} else if archive != nil && archive.HasBase && archive.Lag == 0 {
			return nil
		}
	}
}

func updateRows(ctx context.Context, k *callkernel.Kernel) error {
	err := waitUntilArchived(ctx, k)
	for count := 0; err == nil && count < *updateCount; count += updatesPerCommit {
		err = executeStatement(ctx, k, `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?1)
			UPDATE entries SET revision = revision + 1 WHERE id IN (SELECT 1 + abs(random()) % ?2 FROM numbers)`, updatesPerCommit, *tableBytes/rowBytes)
	}
	return errors.Join(err, waitUntilArchived(ctx, k))
}

// measureOnce also compares the rows of the restored file with those of the original.
func measureOnce(ctx context.Context, root, path string, args []string, result *report) (err error) {
	copyPath, restoredDirectory := filepath.Join(root, "copy.db"), filepath.Join(root, "restored")
	start := time.Now()
	if result.DatabaseBytes, err = copyFile(path, copyPath); err != nil {
		return err
	}
	result.CopySeconds = append(result.CopySeconds, time.Since(start).Seconds())
	if err := os.Remove(copyPath); err != nil {
		return err
	}
	start = time.Now()
	peakBytes, err := runCommand(ctx, args)
	if err != nil {
		return err
	}
	result.RestoreSeconds, result.PeakRSSMiB = append(result.RestoreSeconds, time.Since(start).Seconds()), max(result.PeakRSSMiB, peakBytes>>20)
	defer os.RemoveAll(restoredDirectory)
	if len(result.RestoreSeconds) > 1 {
		return nil
	}
	expected, expectedErr := summarizeRows(ctx, path)
	actual, err := summarizeRows(ctx, filepath.Join(restoredDirectory, "ledger-1.db"))
	if err = errors.Join(expectedErr, err); err == nil && actual != expected {
		err = fmt.Errorf("the restored rows are %s, but the original ones %s", actual, expected)
	}
	return err
}

// copyFile reads and writes every byte, where io.Copy could let the file system share the blocks.
func copyFile(sourcePath, targetPath string) (int64, error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	target, err := os.Create(targetPath)
	if err != nil {
		return 0, err
	}
	byteCount, err := io.CopyBuffer(struct{ io.Writer }{target}, struct{ io.Reader }{source}, make([]byte, 1<<20))
	return byteCount, errors.Join(err, target.Sync(), target.Close())
}

func summarizeRows(ctx context.Context, path string) (summary string, _ error) {
	db, err := sql.Open("sqlite", "file:"+path+"?immutable=1")
	if err != nil {
		return "", err
	}
	defer db.Close()
	err = db.QueryRowContext(ctx, `SELECT count(*) || ' with the sum ' || sum(revision * id) FROM entries`).Scan(&summary)
	return summary, err
}
