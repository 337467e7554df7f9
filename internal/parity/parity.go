// Package parity reads the records with which b445def9 protected the last synced write of a single copy's WAL or log. After a power
// loss, damage to that write looks like a torn write, which recovery discards. A record restores any one block of it, and one word
// in each other block.
//
// A record has two blocks, begins at a multiple of their size after the protected range, and may be overwritten by the next write:
//
//	checksum, hash of the range, its start, its end (8 bytes each, little-endian), a summary of each block (word_repair.go), zeros
//	the complement of the XOR of the range's blocks
//
// The complement keeps the parity of a single block from looking like that block.
package parity

import (
	"bufio"
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/cespare/xxhash/v2"
)

// recordBytes is the size of a record.
const recordBytes = 2 * blockBytes

const (
	blockBytes                                      = 4096
	hashOffset, startOffset, endOffset, headerBytes = 8, 16, 24, 32
	maxReadBytes                                    = 64 * blockBytes
)

// getRecordOffset returns the first offset from minOffset on at which a record can begin.
func getRecordOffset(minOffset int64) int64 { return getBlockStart(minOffset + blockBytes - 1) }

func getBlockStart(offset int64) int64 { return offset - offset%blockBytes }

func computeHeaderChecksum(record []byte, key uint64) uint64 {
	return xxhash.Sum64(record[hashOffset:headerBytes]) ^ key
}

// combineBlocks XORs the complement of the blocks' XOR into the parity of record, stores their summaries there, and returns the
// XOR of their hashes.
func combineBlocks(record []byte, content io.Reader, start, end int64) (hash uint64, err error) {
	parity := record[blockBytes:]
	for index := 0; index < blockBytes; index += 8 {
		binary.LittleEndian.PutUint64(parity[index:], ^binary.LittleEndian.Uint64(parity[index:]))
	}
	err = visitBlocks(content, start, end, func(offset int64, block []byte) {
		target := parity[offset%blockBytes:]
		subtle.XORBytes(target, target, block)
		blockHash := hashBlock(offset, block)
		hash ^= blockHash
		if summary := getSummary(record, start, offset); summary != nil {
			writeSummary(summary, block, blockHash)
		}
	})
	return hash, err
}

func hashBlock(offset int64, block []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(uint64(offset))
	_, _ = digest.Write(block) // It cannot fail.
	return digest.Sum64()
}

// visitBlocks splits content at the file's block boundaries, so the first and the last block can be short.
func visitBlocks(content io.Reader, start, end int64, visit func(offset int64, block []byte)) error {
	buffer := make([]byte, min(end-start, maxReadBytes))
	for start < end {
		chunk := buffer[:min(end, getBlockStart(start)+maxReadBytes)-start]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return err
		}
		for len(chunk) > 0 {
			length := min(int64(len(chunk)), blockBytes-start%blockBytes)
			visit(start, chunk[:length])
			chunk, start = chunk[length:], start+length
		}
	}
	return nil
}

// Repair is the original content of a damaged range.
type Repair struct {
	Data   []byte
	Offset int64
}

// FindRepair looks for a record with key whose range ends after offset. It returns nil if that range is intact or beyond repair.
func FindRepair(file io.ReaderAt, offset int64, key uint64) (*Repair, error) {
	first := getRecordOffset(offset + 1)
	reader := bufio.NewReaderSize(io.NewSectionReader(file, first, math.MaxInt64-first), maxReadBytes)
	for {
		record, err := reader.Peek(recordBytes)
		if errors.Is(err, io.EOF) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		start, end := int64(binary.LittleEndian.Uint64(record[startOffset:])), int64(binary.LittleEndian.Uint64(record[endOffset:]))
		if 0 <= start && max(start, offset) < end && binary.LittleEndian.Uint64(record) == computeHeaderChecksum(record, key) {
			stored := io.NewSectionReader(file, start, end-start)
			if repair, err := computeRepair(stored, bytes.Clone(record), start, end); repair != nil || err != nil {
				return repair, err
			}
			if repair, err := computeWordRepair(stored, record, start, end); repair != nil || err != nil {
				return repair, err
			}
		}
		_, _ = reader.Discard(blockBytes) // Peek has buffered them.
	}
}

// computeRepair tries the difference between the range and its parity on each block. stored begins at start. It overwrites record.
func computeRepair(stored io.ReaderAt, record []byte, start, end int64) (repair *Repair, _ error) {
	difference, expectedHash := record[blockBytes:], binary.LittleEndian.Uint64(record[hashOffset:])
	hash, err := combineBlocks(record, io.NewSectionReader(stored, 0, end-start), start, end)
	if err != nil || hash == expectedHash {
		return nil, err
	}
	err = visitBlocks(io.NewSectionReader(stored, 0, end-start), start, end, func(offset int64, block []byte) {
		otherHashes := hash ^ hashBlock(offset, block)
		if subtle.XORBytes(block, block, difference[offset%blockBytes:]); otherHashes^hashBlock(offset, block) == expectedHash {
			repair = &Repair{Data: bytes.Clone(block), Offset: offset}
		}
	})
	return repair, err
}
