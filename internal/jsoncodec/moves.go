package jsoncodec

import (
	"maps"
	"slices"
	"strings"
)

// A member that the receiver's type lacks may have moved into a struct of which the document has no object. It has not if the
// sender's type has the name there too, so the sender adds a mark to the omitted fields for each name that its type has twice.
var repeatedNameMark = pathHash(hashName("\x00repeated"))

// countFieldNames returns, for the lower-case name of each field at any depth of p, 1 if one path leads to it, and otherwise more.
// It follows no recursion, which would repeat every name.
func (p *plan) countFieldNames() map[string]int {
	nameCounts, visitCounts, isEnclosing := map[string]int{}, map[*plan]int{}, map[*plan]bool{}
	var visit func(*plan)
	visit = func(p *plan) {
		if p == nil || isEnclosing[p] || visitCounts[p] == 2 {
			return
		}
		visitCounts[p], isEnclosing[p] = visitCounts[p]+1, true
		defer delete(isEnclosing, p)
		if visit(p.element); p.wrapped != nil {
			visit(p.wrapped.plan)
		}
		for _, f := range p.fields {
			nameCounts[strings.ToLower(f.name)]++
			visit(f.plan)
		}
	}
	visit(p)
	return nameCounts
}

func (p *plan) listRepeatedNameMarks() (marks omittedList) {
	for name, count := range p.countFieldNames() {
		if count > 1 {
			marks.addPath(repeatedNameMark.extend(hashName(name)))
		}
	}
	return marks
}

// checkMoves follows the comparison of all objects.
func (c *comparison) checkMoves() error {
	unreachedNames := map[string]int{}
	for p := range c.unreachedPlans {
		maps.Copy(unreachedNames, p.countFieldNames())
	}
	for _, name := range slices.Sorted(maps.Keys(c.unknownNames)) {
		hasValue := c.unknownNames[name]
		if c.absentNames[name] || hasValue && unreachedNames[name] > 0 && !c.omitted.contains(repeatedNameMark.extend(hashName(name))) {
			return newFieldError(`field %q has moved to another object, so its value would be lost; if it was removed, tag any field with %s:"removed=%[1]s"`,
				name, tagKey)
		}
	}
	return nil
}
