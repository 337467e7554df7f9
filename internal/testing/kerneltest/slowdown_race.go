//go:build race

package kerneltest

// slowdownFactor allows for the race detector, under which SQLite is many times slower. CI also runs each test without it.
const slowdownFactor = 3
