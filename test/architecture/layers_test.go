// Package architecture checks imports against the package table of docs/internals/architecture.md.
package architecture

import (
	"maps"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "bilberry.dev/bilberry/"

// layerTable maps each layer to the index of its row.
type layerTable map[string]int

func readLayerTable(t *testing.T) layerTable {
	document, err := os.ReadFile("../../docs/internals/architecture.md")
	require.NoError(t, err)
	table := regexp.MustCompile(`\| Layer \|.*\n((?:\|.*\n)+)`).FindSubmatch(document)
	require.NotNil(t, table, "the document has no package table")
	layers, namePattern := layerTable{}, regexp.MustCompile("`(.+?)`")
	for rowIndex, row := range strings.Split(string(table[1]), "\n") {
		for _, match := range namePattern.FindAllStringSubmatch(row, -1) {
			layers[match[1]] = rowIndex
		}
	}
	return layers
}

func (l layerTable) findRow(t *testing.T, name string) int {
	for ancestor := name; ancestor != "."; ancestor = path.Dir(ancestor) {
		if rowIndex, found := l[ancestor]; found {
			return rowIndex
		}
	}
	t.Fatalf("the package table lacks %s", name)
	return 0
}

// listImports returns the packages of this module that each one imports outside its tests.
func listImports(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../../cmd/...", "../../internal/...").Output()
	require.NoError(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		var names []string
		for importPath := range strings.FieldsSeq(line) {
			if name, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule {
				names = append(names, strings.TrimPrefix(name, "internal/"))
			}
		}
		imports[names[0]] = names[1:]
	}
	return imports
}

func TestImportsFollowThePackageTable(t *testing.T) {
	layers, imports := readLayerTable(t), listImports(t)
	for layer := range layers {
		isInLayer := func(name string) bool { return strings.HasPrefix(name+"/", layer+"/") }
		assert.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(imports)), isInLayer), "layer %s has no package", layer)
	}
	for name, dependencies := range imports {
		rowIndex := layers.findRow(t, name)
		for _, dependency := range dependencies {
			assert.LessOrEqual(t, layers.findRow(t, dependency), rowIndex, "%s imports %s from a later row", name, dependency)
		}
	}
}
