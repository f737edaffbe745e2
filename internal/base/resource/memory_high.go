package resource

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// readMemoryHigh returns the lowest memory.high of this process's cgroup and its ancestors. Above it the
// kernel throttles the process. memlimit reads only memory.max.
func readMemoryHigh(root fs.FS) (uint64, error) {
	membership, err := fs.ReadFile(root, "proc/self/cgroup")
	if err != nil {
		return 0, err
	}
	_, group, _ := strings.Cut(string(membership), "0::")
	group, _, _ = strings.Cut(group, "\n")
	lowest, directory := uint64(math.MaxUint64), "sys/fs/cgroup"
	for name := range strings.SplitSeq(group, "/") {
		directory = path.Join(directory, name)
		content, _ := fs.ReadFile(root, directory+"/memory.high") // An absent file, like "max", is no limit.
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			lowest = min(lowest, limit)
		}
	}
	return lowest, nil
}
