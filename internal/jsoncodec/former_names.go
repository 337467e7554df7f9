package jsoncodec

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
)

// textEdit replaces the bytes from start up to end of a document.
type textEdit struct {
	start, end  int
	replacement []byte
}

// renamer finds the members that the tags formerly and removed name.
type renamer struct {
	scanner

	dropsRemoved bool
	edits        []textEdit
}

// applyDeclaredChanges gives the members of document their current names, and with dropsRemoved deletes the removed ones. It
// copies everything else byte for byte, and returns invalid JSON unchanged, for the decoder to refuse.
func applyDeclaredChanges(document []byte, p *plan, dropsRemoved bool) []byte {
	if p.traits&hasFormerNames == 0 && (!dropsRemoved || p.traits&hasRemovedNames == 0) || !json.Valid(document) {
		return document
	}
	r := renamer{scanner: scanner{document: document}, dropsRemoved: dropsRemoved}
	if r.visitValue(p); r.edits == nil {
		return document
	}
	slices.SortFunc(r.edits, func(a, b textEdit) int { return cmp.Compare(a.start, b.start) })
	edited, copiedBytes := make([]byte, 0, len(document)), 0
	for _, edit := range r.edits {
		if edit.start >= copiedBytes {
			edited = append(append(edited, document[copiedBytes:edit.start]...), edit.replacement...)
		}
		copiedBytes = max(copiedBytes, edit.end)
	}
	return append(edited, document[copiedBytes:]...)
}

func (r *renamer) visitValue(p *plan) {
	switch p = p.unwrapPlan(); {
	case p.traits&(hasFormerNames|hasRemovedNames) == 0:
		r.readValue()
	case p.goType.Kind() != reflect.Struct:
		r.scanChildren(func([]byte) { r.visitValue(p.element) })
	case r.peekValue() == '{':
		r.visitObject(p)
	default:
		r.readValue()
	}
}

// visitObject keeps a former name if the object also has the current one.
func (r *renamer) visitObject(p *plan) {
	isPresent, renames := map[*field]bool{}, map[*field][]textEdit{}
	previousEnd, hasKeptMember := r.offset+1, false
	r.scanChildren(func(quotedName []byte) {
		name, nameEdit := unquoteName(quotedName), textEdit{start: r.offset - len(quotedName), end: r.offset}
		f := p.findField(name)
		if f != nil {
			isPresent[f] = true
		} else if f = p.findRenamedField(name); f != nil {
			nameEdit.replacement, _ = json.Marshal(f.name) // A string cannot fail.
			renames[f] = append(renames[f], nameEdit)
		}
		if f != nil {
			r.visitValue(f.plan)
		} else {
			r.readValue()
		}
		if f == nil && r.dropsRemoved && containsFold(p.removedNames, name) {
			r.edits = append(r.edits, textEdit{start: previousEnd, end: r.offset})
		} else {
			if !hasKeptMember && r.document[previousEnd-1] != '{' { // Only removed members precede its comma.
				r.edits = append(r.edits, textEdit{start: previousEnd, end: nameEdit.start})
			}
			hasKeptMember = true
		}
		previousEnd = r.offset
	})
	for f, edits := range renames {
		if !isPresent[f] {
			r.edits = append(r.edits, edits...)
		}
	}
}
