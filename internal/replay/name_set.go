package replay

import "sync"

// maxKnownNames bounds a NameSet, since handlers can derive step names from their requests.
const maxKnownNames = 4096

// NameSet holds recent step names that the handler of one method has asked for in this process. Forgetting
// a name is safe. It is safe for concurrent use, and the zero value is empty.
type NameSet struct {
	mutex sync.Mutex
	names map[string]bool
}

// Add adds name.
func (s *NameSet) Add(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.names) == maxKnownNames {
		clear(s.names)
	}
	setEntry(&s.names, name, true)
}

// Contains reports whether name was added recently.
func (s *NameSet) Contains(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.names[name]
}
