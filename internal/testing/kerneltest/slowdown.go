//go:build !race

package kerneltest

const slowdownFactor = 1
