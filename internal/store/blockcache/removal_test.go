package blockcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemoveIfFreesOnlyTheSelectedValues(t *testing.T) {
	cache := New(1 << 20)
	kept, removed := Key{Kind: Index, Object: "kept"}, Key{Object: "removed"}
	cache.Add(kept, "kept", 100)
	keptBytes := cache.GetUsage().Reserved
	cache.Add(removed, "removed", 200)
	cache.RemoveIf(func(key Key) bool { return key == removed })

	_, hasRemoved := Find[string](cache, removed)
	_, hasKept := Find[string](cache, kept)
	require.False(t, hasRemoved)
	require.True(t, hasKept)
	require.Equal(t, keptBytes, cache.GetUsage().Reserved)
}
