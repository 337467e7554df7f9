package envelope

import (
	"bytes"
	"slices"
	"strings"
)

// Database format 4 and wire version 3 have no envelope. There, OmittedFields follows a JSON document as a trailer, in base 4
// with JSON's whitespace characters as digits, and Schema does not exist.
const (
	trailerDigits = " \t\n\r"
	digitBits     = 2
	digitsPerHash = 12
	// HashBits is the size of an element of Envelope.OmittedFields.
	HashBits = digitBits * digitsPerHash
)

// Downgrade returns payload in the form of those versions. It omits a trailer that would make it longer than maxBytes.
func Downgrade(payload []byte, maxBytes int) []byte {
	opened := Open(payload)
	switch {
	case hasMarker(opened.Body): // Open would misread the bare Body.
		return payload
	case len(opened.OmittedFields) == 0 || len(opened.Body)+digitsPerHash*len(opened.OmittedFields) > maxBytes:
		return opened.Body
	}
	legacy := slices.Grow(opened.Body, digitsPerHash*len(opened.OmittedFields))
	for _, hash := range opened.OmittedFields {
		for index := digitsPerHash - 1; index >= 0; index-- {
			legacy = append(legacy, trailerDigits[hash>>(digitBits*index)%uint32(len(trailerDigits))])
		}
	}
	return legacy
}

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

// Split returns Downgrade's result, and the header with which Join restores payload. A frame whose receiver may have either
// version carries the header after its other fields.
func Split(payload []byte, maxBytes int) (legacy, header []byte, trailerBytes int) {
	body := Open(payload).Body
	if legacy = Downgrade(payload, maxBytes); hasMarker(legacy) {
		return legacy, nil, 0
	}
	return legacy, payload[:len(payload)-len(body)], len(legacy) - len(body)
}

// Join is the inverse of Split.
func Join(legacy, header []byte) []byte {
	if len(header) == 0 {
		return legacy
	}
	if len(Open(header).OmittedFields) > 0 {
		legacy = bytes.TrimRight(legacy, trailerDigits)
	}
	return slices.Concat(header, legacy)
}
