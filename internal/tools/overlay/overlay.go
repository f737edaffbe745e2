// Package overlay prepares edited copies of source files for the -overlay flag of the go command.
// It never changes the originals.
package overlay

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Overlay maps the absolute path of a source file to the content that a build sees there.
type Overlay map[string]string

// Edit replaces a text in one file.
type Edit struct {
	// File is relative to the root directory that Apply receives.
	File string
	// Anchor must occur exactly once, or with IsRepeated at least once.
	Anchor, Replacement string
	IsRepeated          bool
}

// Apply applies edits in order to the files below rootDirectory, which must be absolute.
func (o Overlay) Apply(rootDirectory string, edits ...Edit) error {
	for _, edit := range edits {
		path := filepath.Join(rootDirectory, edit.File)
		if _, isLoaded := o[path]; !isLoaded {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			o[path] = string(content)
		}
		if count := strings.Count(o[path], edit.Anchor); count == 0 || (count > 1 && !edit.IsRepeated) {
			return fmt.Errorf("%s has %d occurrences of the anchor %q, expected 1", path, count, edit.Anchor)
		}
		o[path] = strings.ReplaceAll(o[path], edit.Anchor, edit.Replacement)
	}
	return nil
}

// Write stores the contents in outputDirectory, and returns the path of overlay.json, the value for -overlay.
func (o Overlay) Write(outputDirectory string) (string, error) {
	outputDirectory, err := filepath.Abs(outputDirectory)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for index, path := range slices.Sorted(maps.Keys(o)) {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d-%s.txt", index, filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(o[path]), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	indexPath := filepath.Join(outputDirectory, "overlay.json")
	return indexPath, os.WriteFile(indexPath, encoded, 0o600)
}
