package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestReadOnlyBeginIsDescribed(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	description, err := session.Describe(t.Context(), "BEGIN READONLY;")
	require.NoError(t, err)
	require.True(t, description.IsReadOnly)
	require.True(t, session.IsAutocommit())
	_, err = session.Describe(t.Context(), "BEGIN READONLY; SELECT 1")
	require.ErrorContains(t, err, "more than one statement")
}
