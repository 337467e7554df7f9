package main

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxTypoDistance is the edit distance up to which a code counts as a typing error for another.
const maxTypoDistance = 2

// checkErrorCodes prints a notice for each code of filter that no call has, since applications define their own codes. With isChange, it
// refuses an excluded one that resembles the code of a selected call, which the command would otherwise change against the operator's intent.
func (s *session) checkErrorCodes(ctx context.Context, filter adminapi.Filter, isChange bool) error {
	missingCodes, foundCodes := s.findMissingCodes(ctx, filter)
	for _, code := range missingCodes {
		index := slices.IndexFunc(foundCodes, func(found string) bool {
			return isSimilarCode(string(code), found) && !slices.Contains(filter.ExcludedErrorCodes, base.Code(found))
		})
		switch {
		case index >= 0 && isChange && slices.Contains(filter.ExcludedErrorCodes, code):
			return newExitError(exitUsage, "nothing was changed: --exclude-error-code %q omits no call, but calls have the similar code %q; "+
				"correct or remove it", code, foundCodes[index])
		case len(foundCodes) > 0:
			s.printNotice("No call within the other conditions has the error code %q. Their codes: %s", code, formatFirstItems(foundCodes))
		default:
			s.printNotice("No call within the other conditions has the error code %q, or any other.", code)
		}
	}
	return nil
}

// findMissingCodes returns the codes of filter that no record within its other conditions has, and if there are any, the codes of those records.
// It skips the instances that fail, which the command reports by itself.
func (s *session) findMissingCodes(ctx context.Context, filter adminapi.Filter) (missingCodes []base.Code, foundCodes []string) {
	missingCodes = slices.Concat(filter.ErrorCodes, filter.ExcludedErrorCodes)
	filter.ErrorCodes, filter.ExcludedErrorCodes, filter.Redrivable = nil, nil, false
	missingCodes = slices.DeleteFunc(missingCodes, func(code base.Code) bool {
		probe := filter
		probe.ErrorCodes = []base.Code{code}
		return len(s.selected.ListRecords(ctx, probe, 1).Records) > 0
	})
	if len(missingCodes) == 0 {
		return nil, nil
	}
	isFound := map[string]bool{}
	for _, reply := range adminapi.Broadcast(s.selected, func(target adminapi.Target) (map[string]bool, error) {
		hasCode := map[string]bool{}
		return hasCode, visitRecords(ctx, target, filter, func(record adminapi.Record) {
			if record.Error != nil {
				hasCode[string(record.Error.Code)] = true
			}
		})
	}) {
		maps.Copy(isFound, reply.Result)
	}
	return missingCodes, slices.Sorted(maps.Keys(isFound))
}

func isSimilarCode(a, b string) bool {
	a, b = strings.ToLower(a), strings.ToLower(b)
	return strings.Contains(a, b) || strings.Contains(b, a) || computeEditDistance(a, b) <= maxTypoDistance
}

// computeEditDistance returns the Levenshtein distance of the bytes of a and b.
func computeEditDistance(a, b string) int {
	distances := make([]int, len(b)+1)
	for column := range distances {
		distances[column] = column
	}
	for row := range len(a) {
		diagonal := distances[0]
		distances[0]++
		for column := range len(b) {
			substitution := diagonal
			if a[row] != b[column] {
				substitution++
			}
			diagonal = distances[column+1]
			distances[column+1] = min(substitution, diagonal+1, distances[column]+1)
		}
	}
	return distances[len(b)]
}
