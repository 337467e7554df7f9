// Package apitest contains the black-box tests of the public API, and a database of each released format.
package apitest
