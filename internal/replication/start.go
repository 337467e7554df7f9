package replication

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// start identifies one period in which a process acts as a node's replica. A later start supersedes an earlier one.
type start struct{ Generation, Nonce uint64 }

func (s start) isBefore(other start) bool {
	return cmp.Or(cmp.Compare(s.Generation, other.Generation), cmp.Compare(s.Nonce, other.Nonce)) < 0
}

// startTable has the latest known start of each node. It is never changed in place.
type startTable []nodeStart

type nodeStart struct {
	Node  string
	Start start
}

func (t startTable) get(node string) start {
	for _, known := range t {
		if known.Node == node {
			return known.Start
		}
	}
	return start{}
}

func (t startTable) with(node string, value start) startTable {
	return append(slices.DeleteFunc(slices.Clone(t), func(known nodeStart) bool { return known.Node == node }), nodeStart{node, value})
}

func codeStart(c *binenc.Coder, value *start) {
	binenc.Uint(c, &value.Generation)
	binenc.Fixed64(c, &value.Nonce)
}

func codeStartTable(c *binenc.Coder, table *startTable) {
	binenc.Slice(c, (*[]nodeStart)(table), func(c *binenc.Coder, known *nodeStart) {
		binenc.String(c, &known.Node)
		codeStart(c, &known.Start)
	})
}
