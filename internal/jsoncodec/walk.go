package jsoncodec

import "reflect"

// checkChildren consumes the next value, which is decoded as p. It calls check, which may consume the child, for each element or
// member, until that fails. f is nil unless the child is a field, and child is nil if p has no type for it.
func (s *scanner) checkChildren(p *plan, check func(name string, f *field, child *plan) *fieldError) (err *fieldError) {
	s.scanChildren(func(quotedName []byte) {
		var f *field
		name, label, child := "", anyElement, p.element
		if quotedName != nil {
			name = unquoteName(quotedName)
			if f = p.findField(name); f == nil {
				f = p.findRenamedField(name)
			}
		}
		if f != nil {
			label, child = f.name, f.plan
		} else if p.goType.Kind() == reflect.Interface {
			child = p
		}
		s.peekValue()
		start := s.offset
		if err == nil {
			err = check(name, f, child).addParent(label)
		}
		if s.offset == start {
			s.readValue()
		}
	})
	return err
}
