package layout_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/store/layout"
)

func TestFormattedKeyOfEachKindIsClassifiedAsThatKind(t *testing.T) {
	for _, kind := range layout.Kinds {
		key := kind.FormatKey([]any{"a", 1, "c", "d"}[:strings.Count(kind.Pattern, "*")]...)
		if kind.Mutability == layout.Register {
			key += ".1"
		}
		classified, _ := layout.ClassifyKey(key)
		assert.Same(t, kind, classified, key)
	}
}

func TestFormatKeyWithFewerPartsReturnsAPrefix(t *testing.T) {
	assert.Equal(t, "tenants/", layout.Snapshot.FormatKey())
	assert.Equal(t, "tenants/a/snapshots/", layout.Snapshot.FormatKey("a"))
}

func TestForeignKeyHasNoKind(t *testing.T) {
	for _, key := range []string{"README", "tenants/a/manifest", "tenants/a/manifest.2", "other/tenants/a/manifest.0"} {
		_, isKnown := layout.ClassifyKey(key)
		assert.False(t, isKnown, key)
	}
}
