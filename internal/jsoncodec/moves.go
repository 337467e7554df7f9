package jsoncodec

import (
	"maps"
	"slices"
	"strings"
)

// A member that the receiver's type lacks may have moved into a struct of which the document has no object. It has not if the
// sender's type has the name there too. So the sender lists a field of such a struct as omitted if its type has that name twice.

// maxVisitCount bounds the paths to one type that visitFields follows.
const maxVisitCount = 8

// planPosition is a type at one path of a document.
type planPosition struct {
	plan *plan
	path pathHash
}

// visitFields calls visit with the lower-case name of each field below root. mayBeAbsent says that a document of that type can lack
// the field's object. It follows no recursion, which would repeat every name.
func (root planPosition) visitFields(visit func(name string, path pathHash, mayBeAbsent bool)) {
	visitCounts, isEnclosing := map[*plan]int{}, map[*plan]bool{}
	var descend func(p *plan, path pathHash, mayBeAbsent bool)
	descend = func(p *plan, path pathHash, mayBeAbsent bool) {
		if p == nil || isEnclosing[p] || visitCounts[p] == maxVisitCount {
			return
		}
		visitCounts[p], isEnclosing[p] = visitCounts[p]+1, true
		defer delete(isEnclosing, p)
		if descend(p.element, path, true); p.wrapped != nil {
			descend(p.wrapped.plan, path, true)
			return
		}
		for _, f := range p.fields {
			visit(strings.ToLower(f.name), path.extend(f.nameHash), mayBeAbsent)
			descend(f.plan, path.extend(f.nameHash), mayBeAbsent || f.isOptional)
		}
	}
	descend(root.plan, root.path, false)
}

func (p *plan) listRepeatedNameMarks() (marks omittedList) {
	root, nameCounts := planPosition{plan: p}, map[string]int{}
	root.visitFields(func(name string, _ pathHash, _ bool) { nameCounts[name]++ })
	root.visitFields(func(name string, path pathHash, mayBeAbsent bool) {
		if mayBeAbsent && nameCounts[name] > 1 {
			marks.addPath(path)
		}
	})
	return marks
}

// checkMoves follows the comparison of all objects.
func (c *comparison) checkMoves() error {
	for position := range c.unreached {
		position.visitFields(func(name string, path pathHash, _ bool) {
			if hasValue := c.unknownNames[name]; hasValue && !c.omitted.contains(path) {
				c.absentNames[name] = true
			}
		})
	}
	for _, name := range slices.Sorted(maps.Keys(c.unknownNames)) {
		if c.absentNames[name] {
			return newFieldError(`field %q has moved to another object, so its value would be lost; if it was removed, tag any field with %s:"removed=%[1]s"`,
				name, tagKey)
		}
	}
	return nil
}
