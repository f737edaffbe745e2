package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// destructiveCall matches the functions that delete or replace files, or drop log records without their release.
var destructiveCall = regexp.MustCompile(`(?i:fs|files|disk|os)\.Remove$|` +
	`\.(RemoveAll|Rename|RemoveTenant|TruncateAt|Replay|Renumber)$|` +
	`^(vfs\.(ReplaceFile|WriteFile)|pagestore\.(Open|Install.*)|os\.O_TRUNC)$`)

func TestOnlyPackageLocalcopyDeletesATenantsFiles(t *testing.T) {
	paths, err := filepath.Glob("../../internal/control/*/*.go")
	require.NoError(t, err)
	ownCallCount := 0
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			selector, isSelector := node.(*ast.SelectorExpr)
			if !isSelector || !destructiveCall.MatchString(types.ExprString(selector)) {
				continue
			}
			switch {
			case file.Name.Name == "localcopy":
				ownCallCount++
			case filepath.Base(path) == "temporary_file.go" && selector.Sel.Name == "Remove":
				// It removes a file in tmp/ that it has named itself.
			default:
				assert.Failf(t, "destructive call outside localcopy", "%s uses %s", path, types.ExprString(selector))
			}
		}
	}
	require.Positive(t, ownCallCount, "the pattern matches no call of localcopy")
}
