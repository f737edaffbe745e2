package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestNamedArgumentWithoutAParameterIsRefused(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	_, err := session.Execute(t.Context(), &engine.Statement{SQL: "DELETE FROM items", NamedArguments: []engine.NamedValue{{Name: "id"}}}, nil)
	require.ErrorContains(t, err, `no parameter named "id"`)
}
