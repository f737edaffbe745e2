package stream

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/pack"
)

// The index has just removed replica b, which its last pack still names.
func TestPacksRevealTheReplicasThatARolledBackIndexLacks(t *testing.T) {
	buildProgress := func(nodes string) pack.Progress {
		offsets := map[string]uint64{"owner": 1}
		for _, node := range nodes {
			offsets[string(node)] = 1
		}
		return pack.Progress{CopyOffsets: offsets}
	}
	index := pack.Index{Replicas: []string{"a"}, Progress: buildProgress("ab")}
	for nodesByPack, expected := range map[string]string{
		"": "a", "ab": "a", "ab a": "a", "ab a ac": "ac", "a ab": "ab", "ab a ab ab": "ab",
	} {
		var found unindexedSlots
		for nodes := range strings.FieldsSeq(nodesByPack) {
			found.all = append(found.all, slot{directory: &pack.Pack{Progress: buildProgress(nodes)}})
		}
		found.all = append(found.all, slot{})
		require.Equal(t, expected, strings.Join(found.listReplicas(&index, "owner"), ""), nodesByPack)
	}
}
