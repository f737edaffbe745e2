package knownbug

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct {
	testing.TB
	failures []string
}

func (r *recordingReporter) Errorf(format string, args ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}

func TestExpectFailureAcceptsOnlyTheSymptom(t *testing.T) {
	for name, testCase := range map[string]struct {
		symptom, expectedFailure string
		violation                error
	}{
		"open bug":        {symptom: `\d of 10 rows`, violation: errors.New("5 of 10 rows")},
		"fixed bug":       {symptom: "rows", expectedFailure: "the check passed"},
		"other failure":   {symptom: "rows", violation: errors.New("timeout"), expectedFailure: "does not match"},
		"empty symptom":   {symptom: ".*", violation: errors.New("timeout"), expectedFailure: "identifies no failure"},
		"invalid symptom": {symptom: "(", violation: errors.New("timeout"), expectedFailure: "error parsing regexp"},
	} {
		t.Run(name, func(t *testing.T) {
			reporter := &recordingReporter{TB: t}
			ExpectFailure(reporter, "e1", testCase.symptom, testCase.violation)
			if testCase.expectedFailure == "" {
				require.Empty(t, reporter.failures)
				return
			}
			require.Len(t, reporter.failures, 1)
			require.Contains(t, reporter.failures[0], testCase.expectedFailure)
		})
	}
}
