package base

import "os"

// Experiments holds the letters of the environment variable X, each of which selects a variant.
var Experiments = func() (isSelected [128]bool) {
	for _, letter := range os.Getenv("X") {
		isSelected[letter%128] = true
	}
	return isSelected
}()
