// Package sqllibraries tests GORM, sqlx and goose inside the kernel's transactions. It is a module of its own, so
// that these libraries are no dependency of callkernel. docs/sql-libraries.md describes their use.
package sqllibraries
