package pagefile

import "github.com/gulmarfreight/callkernel/internal/base"

// ChecksumPair holds the short checksums of two states of a database, or is 0.
type ChecksumPair uint64

// NewChecksumPair returns the pair of the states with the checksums first and second.
func NewChecksumPair(first, second uint64) ChecksumPair {
	return ChecksumPair(shortenChecksum(first))<<32 | ChecksumPair(shortenChecksum(second))
}

// GetVisibleChecksums returns the states that a snapshot can have until the hook accepts another commit. It must be called
// after such an acceptance, after FinishCommit, or before the first commit.
func (c *Capture) GetVisibleChecksums() ChecksumPair {
	return NewChecksumPair(c.position.Checksum, c.next.position.Checksum)
}

// ExpectedCopy is what is known about the pages of a snapshot. The zero value expects nothing.
type ExpectedCopy struct {
	// States has the checksum of a replica's snapshot.
	States ChecksumPair
	// Pages belongs to an unreplicated database.
	Pages *ChecksumTable
}

// CheckFile fails if file, which has the snapshot's pages with their trailers, holds an earlier version of one.
func (e ExpectedCopy) CheckFile(file base.File) error {
	if e.States == 0 && e.Pages.getDigest() == 0 {
		return nil
	}
	pageBytes, pageCount, err := readGeometry(file)
	if err != nil {
		return err
	}
	var combined shortChecksum
	err = visitPages(file, pageBytes, 1, pageCount, func(number uint32, page []byte) (bool, error) {
		combined ^= getShortChecksum(page)
		return false, e.Pages.checkPage("page", int(number-1), page)
	})
	if err != nil || e.States == 0 || combined == shortChecksum(e.States) || combined == shortChecksum(e.States>>32) {
		return err
	}
	return base.Errorf(base.CodeCorrupt, "the pages of the replica do not match the checksum of its latest commit, "+
		"so its disk has lost a write: back up another replica")
}
