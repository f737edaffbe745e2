package resource

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryHighIsTheLowestOfTheHierarchy(t *testing.T) {
	for membership, expected := range map[string]uint64{
		"0::/slice/high\n": 2000, "1:cpu:/\n0::/slice/low\n": 1000, "0::/\n": math.MaxUint64,
	} {
		limit, err := readMemoryHigh(fstest.MapFS{
			"proc/self/cgroup":                     {Data: []byte(membership)},
			"sys/fs/cgroup/memory.high":            {Data: []byte("max\n")},
			"sys/fs/cgroup/slice/memory.high":      {Data: []byte("2000\n")},
			"sys/fs/cgroup/slice/high/memory.high": {Data: []byte("3000\n")},
			"sys/fs/cgroup/slice/low/memory.high":  {Data: []byte("1000\n")},
		})
		require.NoError(t, err)
		require.Equal(t, expected, limit, membership)
	}
}
