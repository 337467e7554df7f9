package base

import "slices"

// ErrorFilter selects records by the code of their latest error. A code matches in its stored and in its shown form.
type ErrorFilter struct {
	Codes, ExcludedCodes []Code
	// IsForRedrive omits terminated calls unless Codes names their code, since an operator has ended those on purpose.
	IsForRedrive bool
}

// Matches reports whether a record with err, which may be nil, meets the conditions.
func (f ErrorFilter) Matches(err *Error) bool {
	if len(f.Codes) == 0 && f.IsForRedrive && err != nil && err.Code == CodeTerminated {
		return false
	}
	return (len(f.Codes) == 0 || hasAnyCode(err, f.Codes)) && !hasAnyCode(err, f.ExcludedCodes)
}

func hasAnyCode(err *Error, codes []Code) bool {
	return err != nil && len(codes) > 0 && (slices.Contains(codes, err.Code) || slices.Contains(codes, RestoreError(err.Code, "").Code))
}

// Validate refuses an empty code, which no error has.
func (f ErrorFilter) Validate() error {
	if slices.Contains(f.Codes, "") || slices.Contains(f.ExcludedCodes, "") {
		return Errorf(CodeInvalidArgument, "an error code of the filter is empty")
	}
	return nil
}
