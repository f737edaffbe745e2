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
	knownIssuePattern      = regexp.MustCompile(`(?m)^- \*\*(\w+)\.\*\* `)
)

func appendBugIDs(bugIDs []string, pattern *regexp.Regexp, text string) []string {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		bugIDs = append(bugIDs, match[1])
	}
	slices.Sort(bugIDs)
	return slices.Compact(bugIDs)
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	require.True(t, found, "the README has no known issues")
	section, _, _ = strings.Cut(section, "\n## ")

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
	require.ElementsMatch(t, appendBugIDs(nil, knownIssuePattern, section), testedBugIDs,
		"list A is the README's, list B that of the calls of knownbug.ExpectFailure")
}
