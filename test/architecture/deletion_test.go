package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// destructiveCall matches the functions that delete or replace files, or drop log records without their release.
var destructiveCall = regexp.MustCompile(`(?i:fs|files|disk|os)\.Remove$|` +
	`\.(RemoveAll|Rename|RemoveTenant|TruncateAt|Replay|Renumber)$|` +
	`^(vfs\.(ReplaceFile|WriteFile)|pagestore\.(Open|Install.*)|os\.O_TRUNC)$`)

// ownFileCalls lists the calls with which a node replaces files of its own, none of which holds a tenant's data.
var ownFileCalls = map[string][]string{
	"datadir/binding.go":        {"vfs.WriteFile", "files.Rename"},
	"datadir/identity.go":       {"files.RemoveAll"},
	"datadir/reserve_file.go":   {"files.RemoveAll"},
	"faults/sync_probe.go":      {"vfs.WriteFile"},
	"faults/unstable_starts.go": {"vfs.WriteFile", "s.files.RemoveAll"},
	"follow/copy.go":            {"c.service.options.FS.Remove"}, // The pages of an initial copy, which its source still has.
}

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
			case slices.Contains(ownFileCalls[file.Name.Name+"/"+filepath.Base(path)], types.ExprString(selector)):
			default:
				assert.Failf(t, "destructive call outside localcopy", "%s uses %s", path, types.ExprString(selector))
			}
		}
	}
	require.Positive(t, ownCallCount, "the pattern matches no call of localcopy")
}

// isStoreDeletion matches objectstore.Store.Delete, the only method of that name with a context and a further argument.
func isStoreDeletion(call *ast.CallExpr) bool {
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	if !isSelector {
		return false
	}
	receiver := types.ExprString(selector.X)
	return strings.HasPrefix(selector.Sel.Name, "DeleteObject") ||
		selector.Sel.Name == "Delete" && len(call.Args) > 1 && receiver != "slices" && receiver != "deletion"
}

// isDeleteMethod matches the Delete of a store or of its wrapper, which passes on its caller's keys.
func isDeleteMethod(declaration ast.Decl) bool {
	function, isFunction := declaration.(*ast.FuncDecl)
	return isFunction && function.Recv != nil && function.Name.Name == "Delete" && len(function.Type.Params.List) == 2
}

// inspectServiceFiles calls inspect for each source file that is part of the service or of its command.
func inspectServiceFiles(t *testing.T, inspect func(path string, file *ast.File)) {
	for _, root := range []string{"../../cmd", "../../internal"} {
		require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			path = strings.TrimPrefix(path, "../../")
			if path == "internal/tools" || path == "internal/testsupport" {
				return filepath.SkipDir
			}
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), "../../"+path, nil, 0)
			if err == nil {
				inspect(path, file)
			}
			return err
		}))
	}
}

func TestOnlyPackageDeletionDeletesStoredObjects(t *testing.T) {
	var paths []string
	inspectServiceFiles(t, func(path string, file *ast.File) {
		for _, declaration := range slices.DeleteFunc(file.Decls, isDeleteMethod) {
			for node := range ast.Preorder(declaration) {
				if call, isCall := node.(*ast.CallExpr); isCall && isStoreDeletion(call) {
					paths = append(paths, path)
				}
			}
		}
	})
	// The second file sends the requests of the client's Delete.
	require.Equal(t, []string{"internal/store/deletion/deletion.go", "internal/store/objectstore/delete.go"}, slices.Compact(paths))
}

func TestEveryDeletionRuleHasAVerifier(t *testing.T) {
	var declaredRules []string
	provedRules := map[string]bool{}
	inspectServiceFiles(t, func(path string, file *ast.File) {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.ValueSpec:
				if name := node.Names[0].Name; path == "internal/store/layout/kind.go" && strings.HasPrefix(name, "Delete") && name != "DeleteNever" {
					declaredRules = append(declaredRules, "layout."+name)
				}
			case *ast.CallExpr:
				if function := types.ExprString(node.Fun); function == "proof.New" || function == "proveOwnKeys" {
					provedRules[types.ExprString(node.Args[0])], provedRules[types.ExprString(node.Args[min(1, len(node.Args)-1)])] = true, true
				}
			}
		}
	})
	require.NotEmpty(t, declaredRules)
	for _, rule := range declaredRules {
		assert.True(t, provedRules[rule], "no function proves %s", rule)
	}
}
