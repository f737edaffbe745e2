package architecture

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	expectedFailurePattern = regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+, "(\w+)"`)
	knownIssuePattern      = regexp.MustCompile(`(?m)^- \*\*(\w+(?:, \w+)*)\.\*\* `)
)

func appendBugIDs(bugIDs []string, pattern *regexp.Regexp, text string) []string {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		bugIDs = append(bugIDs, strings.Split(match[1], ", ")...)
	}
	slices.Sort(bugIDs)
	return slices.Compact(bugIDs)
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	page, err := os.ReadFile("../../README.md")
	require.NoError(t, err)

	var testedBugIDs []string
	for _, directory := range []string{"../../cmd", "../../internal", "../../test"} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			testedBugIDs = appendBugIDs(testedBugIDs, expectedFailurePattern, string(source))
			return err
		}))
	}
	require.ElementsMatch(t, appendBugIDs(nil, knownIssuePattern, string(page)), testedBugIDs,
		"list A is that of README.md, list B that of the calls of knownbug.ExpectFailure")
}
