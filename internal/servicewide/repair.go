package servicewide

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Repair is a script with the copies that it reads.
type Repair struct {
	Script string
	// ScriptTimeout and Again are those of adminapi.RepairRequest.
	ScriptTimeout time.Duration
	Again         bool
	// Copies is the result of ReadCopies.
	Copies map[string]Copy
}

// Copy is a restored file or a backup of one instance.
type Copy struct {
	path, hash string
	byteCount  int64
}

// ReadCopies checks that directory has the file of each instance, and hashes those. It sends no request.
func (o Operation) ReadCopies(ctx context.Context, directory string) (map[string]Copy, []adminapi.Failure) {
	replies := runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (Copy, error) {
		path := GetCopyPath(directory, target.Name)
		if err := checkCopy(ctx, path, target.Name); err != nil {
			return Copy{}, err
		}
		return o.hashCopy(ctx, path)
	})
	copies := map[string]Copy{}
	for _, reply := range replies {
		copies[reply.Instance] = reply.Result
	}
	return copies, adminapi.ListFailures(replies)
}

func checkCopy(ctx context.Context, path, instance string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return base.Errorf(base.CodeInvalidArgument, "%q does not exist; restore it, or select the other instances with --instance", path)
	}
	for _, suffix := range []string{"-wal", "-journal"} {
		if info, err := os.Stat(path + suffix); err == nil && info.Size() > 0 {
			return base.Errorf(base.CodeInvalidArgument, "%q has changes that are not in the copy; close the program that has it open", path+suffix)
		}
	}
	reader, err := database.OpenReader(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.Read(ctx, func(querier database.Querier) error {
		switch meta, found, err := store.NewReader(querier).ReadMeta(); {
		case err != nil:
			return err
		case !found:
			return base.Errorf(base.CodeWrongDatabase, "%q has no callkernel tables, so it is not the copy of an instance", path)
		case meta.Instance != instance:
			return base.Errorf(base.CodeWrongDatabase, "%q is a copy of instance %q", path, meta.Instance)
		}
		return nil
	})
}

func (o Operation) hashCopy(ctx context.Context, path string) (Copy, error) {
	file, err := os.Open(path)
	if err != nil {
		return Copy{}, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })() // That ends the read.
	hash := sha256.New()
	byteCount, err := io.Copy(io.MultiWriter(hash, o.Progress), file)
	return Copy{path: path, hash: hex.EncodeToString(hash.Sum(nil)), byteCount: byteCount}, err
}

// DryRunRepair runs the script on each instance, and discards its changes.
func (o Operation) DryRunRepair(ctx context.Context, repair Repair) []adminapi.Reply[adminapi.RepairResult] {
	return runOnInstances(ctx, o, true, func(ctx context.Context, target adminapi.Target) (adminapi.RepairResult, error) {
		return o.sendRepair(ctx, target, repair, true)
	})
}

// ApplyRepair commits the script on each instance that has not applied it.
func (o Operation) ApplyRepair(ctx context.Context, repair Repair) []adminapi.Reply[adminapi.RepairResult] {
	return runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (adminapi.RepairResult, error) {
		return o.sendRepair(ctx, target, repair, false)
	})
}

func (o Operation) sendRepair(ctx context.Context, target adminapi.Target, repair Repair, isDryRun bool) (adminapi.RepairResult, error) {
	source := repair.Copies[target.Name]
	file, err := os.Open(source.path)
	if err != nil {
		return adminapi.RepairResult{}, err
	}
	defer file.Close()
	request := adminapi.RepairRequest{
		Script: repair.Script, CopyHash: source.hash, CopyBytes: source.byteCount, Timeout: repair.ScriptTimeout, DryRun: isDryRun, Again: repair.Again,
	}
	return target.Controller.Repair(ctx, request, io.TeeReader(file, o.Progress))
}
