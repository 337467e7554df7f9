#!/usr/bin/env bash
# Usage: run.sh CHECKOUT CASE_FILE [RELEASE_COMMIT...]. Runs harness/procedures with the files of this directory added.
source_directory=$(dirname "$(realpath "$0")")
harness_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$harness_directory"' EXIT
cp "$source_directory"/../../harness/procedures/* "$harness_directory" && cp "$source_directory"/*.{go,py} "$harness_directory" || exit 3
"$harness_directory/run.sh" "$@"
