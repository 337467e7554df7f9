package envelope

import (
	"bytes"
	"slices"
	"strings"
)

// Database format 4 has no envelope. There, OmittedFields follows a JSON document as a trailer, in base 4
// with JSON's whitespace characters as digits, and Schema does not exist.
const (
	trailerDigits = " \t\n\r"
	digitBits     = 2
	digitsPerHash = 12
	// HashBits is the size of an element of Envelope.OmittedFields.
	HashBits = digitBits * digitsPerHash
)

// MoveTrailer returns e, whose Body is JSON, without a trailer, and with the hashes of that in OmittedFields.
func (e Envelope) MoveTrailer() Envelope {
	document := bytes.TrimRight(e.Body, trailerDigits)
	for trailer := e.Body[len(document):]; len(trailer) >= digitsPerHash; trailer = trailer[digitsPerHash:] {
		var hash uint32
		for _, digit := range trailer[:digitsPerHash] {
			hash = hash<<digitBits | uint32(strings.IndexByte(trailerDigits, digit))
		}
		e.OmittedFields = append(e.OmittedFields, hash)
	}
	e.Body = document
	return e
}

// Join restores a payload that release b445def9 has forwarded in two parts: the form of database format 4, and its envelope's header.
func Join(legacy, header []byte) []byte {
	if len(header) == 0 {
		return legacy
	}
	if len(Open(header).OmittedFields) > 0 {
		legacy = bytes.TrimRight(legacy, trailerDigits)
	}
	return slices.Concat(header, legacy)
}
