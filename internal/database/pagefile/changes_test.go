package pagefile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRandomPage(seed byte, pageBytes int) []byte {
	page := make([]byte, pageBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(page)
	return page
}

func encodePage(number uint32, stored, page []byte) []byte {
	var encoder changesEncoder
	encoder.begin(len(page), 1, number)
	encoder.appendPage(number, stored, page, computeChecksum(number, page))
	return encoder.finish(2)
}

// FuzzParseChanges repairs the CRC, which would otherwise stop almost every input.
func FuzzParseChanges(f *testing.F) {
	page := newRandomPage(1, minPageBytes)
	edited := bytes.Clone(page)
	edited[200]++
	for _, changes := range [][]byte{encodePage(1, nil, page), encodePage(300, page, edited)} {
		f.Add(changes[:len(changes)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var edits []pageEdit
		data := binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, castagnoliTable))
		changes, err := parseChanges(data, func(edit pageEdit) { edits = append(edits, edit) })
		if err != nil {
			return
		}
		previous := uint32(0)
		for _, edit := range edits {
			require.True(t, previous < edit.number && edit.number <= changes.pageCount)
			edit.apply(make([]byte, changes.pageBytes))
			previous = edit.number
		}
	})
}

func FuzzChangesRoundTrip(f *testing.F) {
	f.Add([]byte("edit"), uint16(100), true)
	f.Add(make([]byte, 300), uint16(3900), false)
	f.Add(make([]byte, 3500), uint16(100), false)
	f.Fuzz(func(t *testing.T, edit []byte, offset uint16, isNew bool) {
		const number = 7
		replica := newRandomPage(1, defaultPageBytes)
		page, stored := bytes.Clone(replica), replica
		copy(page[int(offset)%len(page):], edit)
		if isNew {
			stored = nil
		}
		_, err := parseChanges(encodePage(number, stored, page), func(edit pageEdit) { edit.apply(replica) })
		require.NoError(t, err)
		require.Equal(t, getContent(page), getContent(replica))
		require.True(t, isPageValid(number, replica))
	})
}

func TestStampKeepsChecksumOfWAL(t *testing.T) {
	for number := range uint32(20) {
		page := newRandomPage(byte(number), defaultPageBytes)
		expected := walSum{1}.extend(binary.NativeEndian, page)
		stampFramePage(number+1, page)
		require.Equal(t, expected, walSum{1}.extend(binary.NativeEndian, page))
		require.True(t, isPageValid(number+1, page))
		require.False(t, isPageValid(number+2, page))
	}
}
