package checker

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listProductPackages returns the packages outside the checker that `go list` prints with arguments.
func listProductPackages(t *testing.T, arguments ...string) (names []string) {
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	for path := range strings.FieldsSeq(string(output)) {
		if name, isInternal := strings.CutPrefix(path, "bilberry.dev/bilberry/internal/"); isInternal && !strings.HasPrefix(name, "tools/checker") {
			names = append(names, name)
		}
	}
	require.NotEmpty(t, names)
	return names
}

func TestCheckerImportsNoFormatCaptureOrRestoreCode(t *testing.T) {
	direct := []string{"base/contextutil", "base/failure", "tools/devcluster", "tools/emulator"}
	assert.Subset(t, direct, listProductPackages(t, "-f", `{{join .Imports " "}}`, "./..."))
	// These come with devcluster and emulator.
	indirect := []string{
		"base/adminapi", "base/chain", "base/literal", "base/progress", "base/timestamp", "base/vfs", "control/config",
		"store/deletion", "store/internal/proof", "store/layout", "store/objectstore", "store/objectstore/memstore", "tools/emulator/diskstore",
	}
	assert.Subset(t, append(direct, indirect...), listProductPackages(t, "-deps", "./..."))
}
