package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

func listAnchors(t *testing.T, path string) (anchors []string) {
	document, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range headingPattern.FindAllStringSubmatch(string(document), -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

func TestLinksOfTheDocumentationResolve(t *testing.T) {
	linkCount := 0
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "docs/*/*/*.md", "journal/*.md"} {
		paths, err := filepath.Glob("../../" + pattern)
		require.NoError(t, err)
		for _, path := range paths {
			document, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(string(document), -1) {
				linkCount++
				target := path
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(path), link[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s links to the absent file %s", path, link[1])
				} else if link[2] != "" && !slices.Contains(listAnchors(t, target), link[2]) {
					t.Errorf("%s links to the absent heading %s#%s", path, link[1], link[2])
				}
			}
		}
	}
	assert.Positive(t, linkCount)
}
