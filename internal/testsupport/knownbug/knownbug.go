// Package knownbug marks an assertion as expected to fail while a bug is open.
package knownbug

import (
	"fmt"
	"regexp"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
}

// ExpectFailure takes the result of the check that the open bug bugID breaks. The test passes only if
// violation matches the regular expression symptom. It fails for any other error, and for nil, which
// means that the bug is gone. The known issues of README.md must have an entry for bugID.
func ExpectFailure(t Reporter, bugID, symptom string, violation error) {
	t.Helper()
	if err := checkSymptom(symptom, violation); err != nil {
		t.Errorf("known bug %s: %v", bugID, err)
		return
	}
	t.Logf("known bug %s is still open: %v", bugID, violation)
}

func checkSymptom(symptom string, violation error) error {
	pattern, err := regexp.Compile(symptom)
	switch {
	case err != nil:
		return fmt.Errorf("symptom: %w", err)
	case pattern.MatchString(""):
		return fmt.Errorf("symptom %q matches the empty string, so it identifies no failure", symptom)
	case violation == nil:
		return fmt.Errorf("the check passed; assert it directly and remove the known issue for %q", symptom)
	case !pattern.MatchString(violation.Error()):
		return fmt.Errorf("the failure does not match symptom %q: %w", symptom, violation)
	}
	return nil
}
