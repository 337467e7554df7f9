package parity

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"io"
)

// A block summary is the XOR of the block's words, and the low half of its hash. The first shows how one word has changed,
// and the second which word that is.
const (
	wordBytes, summaryBytes = 8, 12
	maxSummaryCount         = (blockBytes - headerBytes) / summaryBytes
)

// combineWords returns the XOR of the words of block, of which the last can be short.
func combineWords(block []byte) (combined uint64) {
	for ; len(block) >= wordBytes; block = block[wordBytes:] {
		combined ^= binary.LittleEndian.Uint64(block)
	}
	var last [wordBytes]byte
	copy(last[:], block)
	return combined ^ binary.LittleEndian.Uint64(last[:])
}

// getSummary returns the part of record that describes the block at offset, or nil if record has no room for it.
func getSummary(record []byte, start, offset int64) []byte {
	if index := offset/blockBytes - start/blockBytes; index < maxSummaryCount {
		return record[headerBytes+index*summaryBytes:][:summaryBytes]
	}
	return nil
}

func writeSummary(summary, block []byte, hash uint64) {
	binary.LittleEndian.PutUint64(summary, combineWords(block))
	binary.LittleEndian.PutUint32(summary[wordBytes:], uint32(hash))
}

// repairWord leaves block unchanged unless it differs from summary in exactly one word.
func repairWord(summary []byte, offset int64, block []byte) {
	difference := binary.LittleEndian.Uint64(summary) ^ combineWords(block)
	mask := binary.LittleEndian.AppendUint64(nil, difference)
	for index := 0; difference != 0 && index < len(block); index += wordBytes {
		word := block[index:]
		if subtle.XORBytes(word, word, mask); uint32(hashBlock(offset, block)) == binary.LittleEndian.Uint32(summary[wordBytes:]) {
			return
		}
		subtle.XORBytes(word, word, mask)
	}
}

// computeWordRepair is computeRepair after the repair of one word in each block. Its result is the whole range.
func computeWordRepair(stored io.ReaderAt, record []byte, start, end int64) (*Repair, error) {
	if getSummary(record, start, end-1) == nil {
		return nil, nil
	}
	var content []byte
	var storedHash, repairedHash uint64
	err := visitBlocks(io.NewSectionReader(stored, 0, end-start), start, end, func(offset int64, block []byte) {
		storedHash ^= hashBlock(offset, block)
		repairWord(getSummary(record, start, offset), offset, block)
		repairedHash ^= hashBlock(offset, block)
		content = append(content, block...)
	})
	if err != nil || repairedHash == storedHash {
		return nil, err
	}
	if repairedHash != binary.LittleEndian.Uint64(record[hashOffset:]) {
		repair, err := computeRepair(bytes.NewReader(content), bytes.Clone(record), start, end)
		if repair == nil || err != nil {
			return nil, err
		}
		copy(content[repair.Offset-start:], repair.Data)
	}
	return &Repair{Data: content, Offset: start}, nil
}
