package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// reservedDiskBytes stays free for the node's commits while it holds the copy of a repair.
const reservedDiskBytes = 64 << 20

var errDryRun = errors.New("the dry run discards its changes")

func (c controller) Repair(ctx context.Context, request adminapi.RepairRequest, copyFile io.Reader) (result adminapi.RepairResult, _ error) {
	if request.Timeout <= 0 || request.CopyBytes <= 0 {
		return result, base.Errorf(base.CodeInvalidArgument, "timeout_ns is %d and copy_bytes is %d; expected positive numbers",
			request.Timeout, request.CopyBytes)
	}
	r := &repair{controller: c, request: request, scriptHash: hashScript(request.Script)}
	r.variantHashes = listVariantHashes(request.Script)
	err := c.runUntilStopped(ctx, func(ctx context.Context) error { return r.run(ctx, copyFile) })
	return r.result, err
}

func hashScript(script string) string {
	hash := sha256.Sum256([]byte(script))
	return hex.EncodeToString(hash[:])
}

// listVariantHashes returns the keys of repairs whose script differs only in its line endings or surrounding white space. The first of such
// repairs is also stored under the first key. Earlier releases stored only the hash of the exact text.
func listVariantHashes(script string) []string {
	withLF := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(script)
	return []string{"normalized:" + hashScript(strings.TrimSpace(withLF)), hashScript(withLF), hashScript(strings.ReplaceAll(withLF, "\n", "\r\n"))}
}

// repair serves one adminapi.RepairRequest.
type repair struct {
	controller

	request              adminapi.RepairRequest
	scriptHash, copyPath string
	variantHashes        []string
	copyMeta             record.Meta
	result               adminapi.RepairResult
}

func (r *repair) run(ctx context.Context, copyFile io.Reader) error {
	stored, _ := r.limits.repairSlots.LoadOrStore(r.kernel.Instance().Name, semaphore.NewWeighted(1))
	slot := stored.(*semaphore.Weighted)
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	// This saves the upload. The transaction checks again.
	if err := r.viewStore(ctx, r.findEarlierResult); err != nil || r.result.Outcome == adminapi.RepairAlreadyApplied {
		return err
	}
	path, err := filepath.Abs(r.kernel.Config().Path)
	if err != nil {
		return err
	}
	r.copyPath = path + database.RepairCopySuffix
	defer r.removeCopy()
	if err := r.receiveCopy(ctx, copyFile); err != nil {
		return err
	}
	return r.runScript(ctx)
}

// findEarlierResult sets r.result if the instance has applied the request.
func (r *repair) findEarlierResult(reader store.Reader) error {
	earlier, err := reader.ListRepairs(r.scriptHash)
	index := slices.IndexFunc(earlier, func(applied store.Repair) bool { return applied.CopyHash == r.request.CopyHash })
	switch {
	case index >= 0:
		r.result = adminapi.RepairResult{Outcome: adminapi.RepairAlreadyApplied}
		return json.Unmarshal([]byte(earlier[index].Changes), &r.result.RepairChanges)
	case len(earlier) > 0 && !r.request.Again:
		latest := earlier[len(earlier)-1]
		return base.Errorf(base.CodeIdempotencyConflict, "%s applied this script at %s with another copy; "+
			"use that copy to continue that repair, or pass --again to apply the script a second time",
			latest.Operator, latest.AppliedAt.UTC().Format(time.RFC3339))
	case err != nil || r.request.Again:
		return err
	}
	return r.refuseAppliedVariant(reader)
}

// refuseAppliedVariant does not report the script as applied, since a line ending inside a string is part of its value.
func (r *repair) refuseAppliedVariant(reader store.Reader) error {
	for _, hash := range r.variantHashes {
		earlier, err := reader.ListRepairs(hash)
		if err != nil {
			return err
		}
		if len(earlier) > 0 {
			latest := earlier[len(earlier)-1]
			return base.Errorf(base.CodeIdempotencyConflict, "%s applied this script at %s with other line endings or surrounding white space; "+
				"use that file to continue that repair, or pass --again to apply the script a second time",
				latest.Operator, latest.AppliedAt.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func (r *repair) removeCopy() {
	for _, suffix := range []string{"", "-wal", "-shm"} {
		_ = os.Remove(r.copyPath + suffix) // The next repair or start removes a remaining copy.
	}
}

// receiveCopy stores and verifies the copy, while the instance continues.
func (r *repair) receiveCopy(ctx context.Context, upload io.Reader) error {
	if err := r.limits.transferSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.limits.transferSlots.Release(1)
	r.removeCopy()
	freeBytes := system.NewFileSystem(base.FileHooks{}).GetFreeBytes(filepath.Dir(r.copyPath))
	if freeBytes-reservedDiskBytes < r.request.CopyBytes {
		return base.Errorf(base.CodeDiskFull, "the node has %d MiB of free space, and needs %d MiB to receive the copy; free some, "+
			"or drop the tables that the script does not read from the copy and run VACUUM", freeBytes>>20, (r.request.CopyBytes+reservedDiskBytes)>>20)
	}
	file, err := os.OpenFile(r.copyPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, base.FileMode)
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, hash), contextReader{ctx, upload}, r.request.CopyBytes)
	err = errors.Join(err, file.Close())
	switch _, isFileError := errors.AsType[*os.PathError](err); {
	case isFileError:
		return err
	case err != nil:
		return base.Errorf(adminapi.CodeUnreachable, "receive the copy: %w", err)
	case hex.EncodeToString(hash.Sum(nil)) != r.request.CopyHash:
		return base.Errorf(base.CodeInvalidArgument, "the copy does not match its hash, so it has changed during the command")
	}
	if err := r.verifyCopy(ctx); err != nil {
		// The code of a damaged copy must not be taken for that of the instance's own database.
		return base.Errorf(base.CodeInvalidArgument, "the copy is not usable: %s", err.Error())
	}
	return nil
}

func (r *repair) verifyCopy(ctx context.Context) error {
	reader, err := database.OpenReader(r.copyPath)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := reader.CheckIntegrity(ctx); err != nil {
		return err
	}
	return reader.Read(ctx, func(querier database.Querier) (err error) {
		r.copyMeta, _, err = store.NewReader(querier).ReadMeta()
		return err
	})
}

// checkOrigin refuses a copy of any database but this one and those that it has replaced. Names alone would accept that of a test environment.
func (r *repair) checkOrigin(reader store.Reader) error {
	live, _, err := reader.ReadMeta()
	switch {
	case err != nil:
		return err
	case r.copyMeta.Instance != live.Instance:
		return base.Errorf(base.CodeWrongDatabase, "the copy belongs to instance %q, not to %q", r.copyMeta.Instance, live.Instance)
	case r.copyMeta.Incarnation != live.Incarnation && !slices.Contains(live.Predecessors, r.copyMeta.Incarnation):
		return base.Errorf(base.CodeWrongDatabase, "the copy belongs to another service or deployment that has an instance of this name: "+
			"its incarnation is %x, and that of the running instance %x", uint64(r.copyMeta.Incarnation), uint64(live.Incarnation))
	}
	return nil
}

// runScript commits the script together with its record, which is why it takes effect once through any failover.
func (r *repair) runScript(ctx context.Context) error {
	var scriptErr error
	err := r.kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		sqlTx := (*engine.Tx)(tx).SQL()
		r.result = adminapi.RepairResult{}
		if err := r.checkOrigin(store.NewReader(sqlTx)); err != nil {
			return err
		}
		if err := r.findEarlierResult(store.NewReader(sqlTx)); err != nil || r.result.Outcome == adminapi.RepairAlreadyApplied {
			return err
		}
		scriptErr = r.changeRows(ctx, sqlTx)
		return scriptErr
	})
	switch {
	case errors.Is(err, errDryRun):
		return nil
	case database.IsAbortedByFunction(err): // The engine reports the rollback, and the script its cause.
		return cmp.Or(scriptErr, err)
	}
	return err
}

func (r *repair) changeRows(ctx context.Context, tx *database.Tx) error {
	scriptCtx, cancel := context.WithTimeout(ctx, r.request.Timeout)
	defer cancel()
	startTime := time.Now()
	changes, err := tx.RunRepairScript(scriptCtx, r.copyPath, r.request.Script)
	if err == nil && r.request.DryRun {
		err = tx.CheckForeignKeys()
	}
	r.result = adminapi.RepairResult{Outcome: adminapi.RepairApplied, RepairChanges: changes, Duration: time.Since(startTime)}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return base.Errorf(base.CodeAttemptTimeout, "the script took more than %s, and was rolled back; split it, or raise --script-timeout",
			r.request.Timeout)
	case err != nil:
		return err
	case r.request.DryRun:
		r.result.Outcome = adminapi.RepairDryRun
		return errDryRun
	}
	encoded, err := json.Marshal(changes)
	if err != nil {
		return err
	}
	applied := store.Repair{
		ScriptHash: r.scriptHash, CopyHash: r.request.CopyHash, AppliedAt: startTime, Operator: r.request.Operator, Changes: string(encoded),
	}
	if err := store.SaveRepair(tx, applied); err != nil {
		return err
	}
	applied.ScriptHash = r.variantHashes[0]
	if earlier, err := store.NewReader(tx).ListRepairs(applied.ScriptHash); err != nil || len(earlier) > 0 {
		return err
	}
	return store.SaveRepair(tx, applied)
}

// contextReader fails once ctx has ended.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}
