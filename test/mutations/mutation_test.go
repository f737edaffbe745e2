// Package mutations plants bugs in the service through a build overlay, and checks that the tests notice each one.
// docs/internals/testing.md describes the files in testdata.
package mutations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/overlay"
)

// expectedMissLine precedes the packages of a bug that the simulation does not catch.
const expectedMissLine = "simulation: missed"

// mutation is one planted bug.
type mutation struct {
	// packages hold the tests that are expected to catch it.
	packages       []string
	edits          []overlay.Edit
	isExpectedMiss bool
}

func parseMutation(text string) (mutation, error) {
	sections := strings.Split(strings.TrimRight(text, "\n"), "\n@ ")
	description, packages, _ := strings.Cut(sections[0], "\npackages:")
	parsed := mutation{packages: strings.Fields(packages), isExpectedMiss: strings.HasSuffix(description, "\n"+expectedMissLine)}
	for _, section := range sections[1:] {
		edit, err := parseEdit(strings.Split(section, "\n"))
		if err != nil {
			return mutation{}, err
		}
		parsed.edits = append(parsed.edits, edit)
	}
	if len(parsed.packages) == 0 || len(parsed.edits) == 0 {
		return mutation{}, fmt.Errorf("found %d packages and %d edits, expected at least one of each",
			len(parsed.packages), len(parsed.edits))
	}
	return parsed, nil
}

// parseEdit reads a path, and then the lines of a unified diff.
func parseEdit(lines []string) (overlay.Edit, error) {
	var anchor, replacement []string
	for _, line := range lines[1:] {
		marker, text := line[:min(1, len(line))], line[min(1, len(line)):]
		if strings.Trim(marker, " +-") != "" {
			return overlay.Edit{}, fmt.Errorf("line %q starts with %q, expected a space, + or -", line, marker)
		}
		if marker != "+" {
			anchor = append(anchor, text)
		}
		if marker != "-" {
			replacement = append(replacement, text)
		}
	}
	return overlay.Edit{
		File: lines[0], Anchor: strings.Join(anchor, "\n"), Replacement: strings.Join(replacement, "\n"),
	}, nil
}

func TestParseMutation(t *testing.T) {
	parsed, err := parseMutation("A bug.\nsimulation: missed\npackages: ./a ./b\n@ a.go\n kept\n\n-old\n+new\n@ b.go\n-removed\n")
	require.NoError(t, err)
	require.Equal(t, mutation{[]string{"./a", "./b"}, []overlay.Edit{
		{File: "a.go", Anchor: "kept\n\nold", Replacement: "kept\n\nnew"}, {File: "b.go", Anchor: "removed"},
	}, true}, parsed)
	_, err = parseMutation("A bug.\n@ a.go\n-old\n")
	require.ErrorContains(t, err, "0 packages")
	_, err = parseMutation("A bug.\npackages: ./a\n@ a.go\nold\n")
	require.ErrorContains(t, err, `line "old"`)
}
