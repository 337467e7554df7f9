package database

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// checksumSuffix names the saved pagefile.ChecksumTable. A database works without it, so no error of that file fails an operation.
const checksumSuffix = "-checksums"

func (f fileSet) writeChecksumFile(write func(base.File) error) {
	if file, err := f.CreateFile(f.path + checksumSuffix); err == nil {
		_, _ = write(file), file.Close() // An incomplete table does not match its digest.
	}
}

func (f fileSet) readChecksumFile() (content []byte) {
	_ = f.useFile(checksumSuffix, func(file base.File) (err error) { // An incomplete table does not match its digest.
		content, err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		return err
	})
	return content
}

// loadPageChecksums returns the saved checksums that still apply to file, the unreplicated database of f.
func (f fileSet) loadPageChecksums(file base.File) (*pagefile.ChecksumTable, error) {
	content := f.readChecksumFile()
	if len(content) == 0 {
		return new(pagefile.ChecksumTable), nil
	}
	wal, err := f.openWAL()
	if errors.Is(err, fs.ErrNotExist) {
		return pagefile.LoadPageChecksums(content, file, bytes.NewReader(nil))
	}
	if err != nil {
		return nil, err
	}
	defer wal.Close()
	return pagefile.LoadPageChecksums(content, file, wal)
}

// checkUnchangedPages precedes the adoption of another program's writes to file, which discards the saved checksums. It fails
// if they reveal a lost write. With a link, even an empty one, pages of that program can have got their checksums from it.
func (f fileSet) checkUnchangedPages(file base.File, header *pagefile.Header) error {
	if linkBytes, err := f.getFileSize(walLinkSuffix); err != nil || linkBytes >= 0 {
		return err
	}
	if hasForeignWrite, err := pagefile.HasForeignWrite(file, header); err != nil || !hasForeignWrite {
		return err
	}
	return pagefile.CheckUnchangedPages(f.readChecksumFile(), file, header)
}

// checkUnchangedPages is fileSet.checkUnchangedPages for a replica that was closed at its position.
func (r *Replica) checkUnchangedPages() error {
	err := r.file.CheckUnchangedPages(r.files.readChecksumFile(), r.position.Checksum)
	if base.GetCode(err) == base.CodeStorageFailed { // No further attempt can succeed, and another replica can replace this one.
		return base.Errorf(base.CodeCorrupt, "another program has written to a damaged file: %w", err)
	}
	return err
}

// saveChecksums lets the next start of a large replica run the instance before it has read the whole file. With isClosing, the table also
// has to reveal a stale page among the writes of another program, so it is synced, and saved for a file of any size.
func (r *Replica) saveChecksums(isClosing bool) {
	r.checksumFileMutex.Lock()
	defer r.checksumFileMutex.Unlock()
	if size, err := r.file.Size(); err != nil || !isClosing && size <= verificationStepBytes || !r.file.IsVerified() {
		return
	}
	r.files.writeChecksumFile(func(file base.File) error {
		if err := r.file.SaveChecksums(file); err != nil || !isClosing {
			return err
		}
		return file.Sync()
	})
}

// adoptSavedChecksums returns ErrVerificationPending unless the saved checksums replace the rest of the first verification.
func (r *Replica) adoptSavedChecksums() error {
	if r.needsScan || r.hasReadChecksumFile {
		return ErrVerificationPending
	}
	r.hasReadChecksumFile = true
	if content := r.files.readChecksumFile(); len(content) > 0 {
		if err := r.file.AdoptChecksums(content); err != nil || r.file.IsVerified() {
			return err
		}
	}
	return ErrVerificationPending
}
