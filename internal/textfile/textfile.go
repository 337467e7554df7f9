// Package textfile converts text that an editor or a shell has saved to plain UTF-8.
package textfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unicode/utf16"
)

const byteOrderMark = "\ufeff"

// Read returns the content of the file at path, converted by [Decode].
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// Decode converts UTF-16 with a byte order mark to UTF-8. It removes a byte order mark at the start of any line, where
// concatenated files have one. A NUL character is an error, since it indicates another encoding.
func Decode(data []byte) ([]byte, error) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(data) < 2 || order.Uint16(data) != 0xfeff {
			continue
		}
		units := make([]uint16, len(data)/2)
		if _, err := binary.Decode(data, order, units); err != nil || len(data)%2 != 0 {
			return nil, errors.New("the UTF-16 text has an odd number of bytes; save it as UTF-8")
		}
		data = []byte(string(utf16.Decode(units)))
		break
	}
	if bytes.IndexByte(data, 0) >= 0 {
		return nil, errors.New("the text has NUL characters, as UTF-32 and UTF-16 without a byte order mark do; save it as UTF-8")
	}
	return bytes.ReplaceAll(bytes.TrimPrefix(data, []byte(byteOrderMark)), []byte("\n"+byteOrderMark), []byte("\n")), nil
}
