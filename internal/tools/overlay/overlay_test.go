package overlay_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/overlay"
)

const program = `package main

func main() { print("first ", "second ", "second") }
`

func TestBuildSeesEditsWhoseAnchorsAreUnambiguous(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "main.go")
	require.NoError(t, os.WriteFile(path, []byte(program), 0o600))
	files := overlay.Overlay{}
	require.ErrorContains(t, files.Apply(directory, overlay.Edit{File: "main.go", Anchor: "third"}), "0 occurrences")
	require.ErrorContains(t, files.Apply(directory, overlay.Edit{File: "main.go", Anchor: "second"}), "2 occurrences")
	require.NoError(t, files.Apply(directory,
		overlay.Edit{File: "main.go", Anchor: "first", Replacement: "1"},
		overlay.Edit{File: "main.go", Anchor: "second", Replacement: "2", IsRepeated: true}))
	indexPath, err := files.Write(t.TempDir())
	require.NoError(t, err)

	output, err := exec.CommandContext(t.Context(), "go", "run", "-overlay", indexPath, path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "1 2 2", string(output))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, program, string(original))
}
