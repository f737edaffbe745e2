package commitlog

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func generateChanges(random *rand.Rand, tableCount int) string {
	switch random.IntN(40) {
	case 0:
		return ""
	case 1:
		return "\x7fanother encoding"
	}
	changes := Changes{IsSchemaChanged: random.IntN(10) == 0, HasRowCounts: random.IntN(40) > 0}
	for range random.IntN(3) {
		changes.Tables = append(changes.Tables, Table{
			Name:      fmt.Sprintf("%cable%d", "tT"[random.IntN(2)], random.IntN(tableCount)),
			RowCounts: RowCounts{Inserted: random.Uint64N(5), Updated: random.Uint64N(5), Deleted: random.Uint64N(5)},
		})
	}
	return changes.Encode()
}

func TestChangesDecodeToTheirInput(t *testing.T) {
	expected := Changes{IsSchemaChanged: true, HasRowCounts: true, Tables: []Table{
		{Name: "", RowCounts: RowCounts{Inserted: 1 << 40, Deleted: 3}}, {Name: "ü\n\"", IsSchemaChanged: true},
	}}
	decoded, isKnown := DecodeChanges(expected.Encode())
	require.True(t, isKnown)
	require.Equal(t, expected, decoded)

	expected.Tables[0].Name = strings.Repeat("n", MaxChangesSize)
	decoded, isKnown = DecodeChanges(expected.Encode())
	require.True(t, isKnown)
	require.Equal(t, Changes{IsSchemaChanged: true}, decoded, "oversized counts are left out")
}

func TestColumnDecodesToItsInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var builder ColumnBuilder
	for range 3 {
		builder.Reset()
		expected := make([]chain.Summary, 500)
		for index := range expected {
			if changes := generateChanges(random, 3); changes != "" {
				expected[index] = chain.Summary{Changes: changes, PageCount: random.Uint32()}
			}
			builder.Add(expected[index])
		}
		decoder := chain.NewDecoder(builder.Encode())
		reader := NewColumnReader(decoder)
		for _, summary := range expected {
			require.Equal(t, summary, reader.ReadSummary())
		}
		require.True(t, decoder.IsComplete())
	}
}

func TestBoundsNeverExcludeAMatchingCommit(t *testing.T) {
	random, excludedCount := rand.New(rand.NewPCG(2, 0)), 0
	for range 20_000 {
		var commits []string
		var merged BoundsBuilder
		for range 1 + random.IntN(3) {
			var block BoundsBuilder
			for range 1 + random.IntN(3) {
				commits = append(commits, generateChanges(random, 8))
				block.AddChanges(commits[len(commits)-1])
			}
			merged.AddBounds(block.Encode(1 + random.IntN(8)))
		}
		filter := Filter{
			Table:           []string{"", "TABLE0", "table7", "absent"}[random.IntN(4)],
			IsSchemaChanged: []*bool{nil, new(true), new(false)}[random.IntN(3)],
			MinRows:         random.Uint64N(20), SkipsUncounted: random.IntN(2) == 0,
		}
		if !filter.MayMatch(merged.Encode(1 + random.IntN(8))) {
			excludedCount++
			require.False(t, slices.ContainsFunc(commits, filter.Matches), "%+v excludes one of %q", filter, commits)
		}
	}
	require.Greater(t, excludedCount, 5000)
}

func TestFilterSelectsWhatASummaryCannotDecide(t *testing.T) {
	counted := Changes{HasRowCounts: true, Tables: []Table{
		{Name: "Orders", RowCounts: RowCounts{Inserted: 1, Deleted: 2}}, {Name: "items", RowCounts: RowCounts{Updated: 4}},
	}}.Encode()
	uncounted := Changes{}.Encode()
	for _, test := range []struct {
		filter   Filter
		expected [3]bool // for counted, uncounted and unknown
	}{
		{Filter{}, [3]bool{true, true, true}},
		{Filter{MinRows: 7}, [3]bool{true, true, true}},
		{Filter{MinRows: 8}, [3]bool{false, true, true}},
		{Filter{Table: "orders", MinRows: 3}, [3]bool{true, true, true}},
		{Filter{Table: "orders", MinRows: 4}, [3]bool{false, true, true}},
		{Filter{Table: "absent"}, [3]bool{false, true, true}},
		{Filter{IsSchemaChanged: new(true)}, [3]bool{false, false, true}},
		{Filter{SkipsUncounted: true}, [3]bool{true, false, false}},
	} {
		for index, changes := range []string{counted, uncounted, ""} {
			var bounds BoundsBuilder
			bounds.AddChanges(changes)
			require.Equal(t, test.expected[index], test.filter.Matches(changes), "%+v on %q", test.filter, changes)
			require.Equal(t, test.expected[index], test.filter.MayMatch(bounds.Encode(BlockTableLimit)), "%+v on %q", test.filter, changes)
		}
	}
}

// A reader calls a layer corrupt if it derives other bounds than the index has.
func TestDerivationOfBoundsIsStable(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	var builder BoundsBuilder
	for range 200 {
		builder.AddChanges(generateChanges(random, 5))
	}
	bounds := builder.Encode(3)
	require.Equal(t, "0f1311a39f010ccf300cec0e12", hex.EncodeToString([]byte(bounds)))

	encoded, err := json.Marshal(bounds)
	require.NoError(t, err)
	var decoded Bounds
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, bounds, decoded)
}
