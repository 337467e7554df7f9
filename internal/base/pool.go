package base

import "sync"

// Pool is a typed sync.Pool. The zero value is ready for use.
type Pool[T any] struct{ pool sync.Pool }

// Get returns a value as it was passed to Put, or a new zero value.
func (p *Pool[T]) Get() *T {
	if value, ok := p.pool.Get().(*T); ok {
		return value
	}
	return new(T)
}

// Put offers value for reuse. Nothing may refer to it any longer.
func (p *Pool[T]) Put(value *T) { p.pool.Put(value) }
