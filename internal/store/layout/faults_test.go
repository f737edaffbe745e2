package layout_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/store/layout"
)

func TestEachKindHasARuleForItsLossAndRollback(t *testing.T) {
	for _, kind := range layout.Kinds {
		rules := layout.RulesByKind[kind]
		assert.NotZero(t, rules.Loss, "the loss of %s", kind.Pattern)
		assert.Equal(t, kind.Mutability != layout.Immutable, rules.Rollback != 0, "the rollback of %s", kind.Pattern)
	}
}
