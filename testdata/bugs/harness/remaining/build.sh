#!/usr/bin/env bash
# Usage: [LINKER_FLAGS=FLAGS] build.sh CHECKOUT REVISION OUTPUT SOURCE...
# Builds the Go files SOURCE into the executable OUTPUT, against commit REVISION of CHECKOUT. An empty REVISION selects its work tree.
set -euo pipefail
checkout=$(realpath -e "$1") revision=$2 output=$(realpath "$3")
shift 3
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
mkdir "$build_directory/program" "$build_directory/library"
cp "$@" "$build_directory/program"
build_flags=()
if [ -n "$revision" ]; then
	git -C "$checkout" archive "$revision" | tar -x -C "$build_directory/library"
	checkout=$build_directory/library
	build_flags=(-trimpath) # The build cache is then independent of build_directory.
fi
cd "$build_directory/program"
cp "$checkout/go.sum" .
grep -q Development "$checkout/config.go" || sed -i -E 's/, Development: [^,}]*//' ./*.go # Earlier releases lack the field.
sed 's|^module .*|module program|' "$checkout/go.mod" >go.mod
go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout"
go build -mod=mod -ldflags "${LINKER_FLAGS:-}" "${build_flags[@]}" -o "$output" ./*.go
