package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestRepairAsksForAVerificationOnceAHeldObjectIsBack(t *testing.T) {
	const key = "snapshots/generation/000000"
	held := manifest.Generation{Superseded: true, Snapshot: &manifest.Snapshot{Chunks: []chain.ObjectRef{{Key: key}}}}
	for _, m := range []*manifest.Manifest{{DamagedHeldKeys: []string{key}}, {Held: []manifest.Generation{held}}} {
		require.True(t, hasReturnedHeldObject(m, map[string]bool{key: false}))
		require.False(t, hasReturnedHeldObject(m, map[string]bool{key: true}))
	}
}
