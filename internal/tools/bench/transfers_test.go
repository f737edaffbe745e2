package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestShardEndsWithItsLastTransfer(t *testing.T) {
	origin := time.Now()
	var metrics Metrics
	metrics.addTransfers([]Transfer{
		{Kind: "import", Shard: 1, SizeBytes: 1e9, Start: origin.Add(time.Second), DurationSeconds: 2},
		{Kind: "import", Shard: 1, SizeBytes: 1e9, Start: origin, DurationSeconds: 1},
		{Kind: "import", Shard: 2, SizeBytes: 2e9, Start: origin.Add(4 * time.Second), DurationSeconds: 5},
	})
	assert.Subset(t, metrics, Metrics{{"import_total_gb", 4}, {"import_p50_s", 2}, {"import_shard_end_p50_s", 3}, {"import_shard_end_max_s", 9}})
}
