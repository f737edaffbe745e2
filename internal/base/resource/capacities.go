package resource

import (
	"io/fs"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// The values that are assumed if the operating system reports none.
const (
	fallbackMemoryBytes = 4 << 30
	fallbackDescriptors = 1024
	fallbackMappings    = 65530
)

// Capacities is what a process may use of its machine.
type Capacities struct {
	CPUs, MemoryBytes, Descriptors int64
	// Mappings is vm.max_map_count.
	Mappings int64
	// WastedLogBytes is the size of released log from which retained records are relocated.
	// It stays zero unless a test sets it; the limits of the log and the disk then decide.
	WastedLogBytes int64
}

// ApplyDefaults replaces each zero field with the limit of this process.
func (c Capacities) ApplyDefaults() Capacities {
	if c.CPUs == 0 {
		// The runtime derives GOMAXPROCS from the affinity mask and the cgroup's CPU quota.
		c.CPUs = int64(runtime.GOMAXPROCS(0))
	}
	if c.MemoryBytes == 0 {
		c.MemoryBytes = findLowestLimit(memlimit.FromCgroup, memlimit.FromSystem, func() (uint64, error) {
			return readMemoryHigh(os.DirFS("/"))
		})
	}
	if c.Descriptors == 0 {
		c.Descriptors = readDescriptorLimit()
	}
	if c.Mappings == 0 {
		c.Mappings = readMappingLimit(os.DirFS("/"))
	}
	return c
}

// findLowestLimit skips a provider that fails, which FromCgroup does if there is no cgroup or no limit.
func findLowestLimit(providers ...memlimit.Provider) int64 {
	lowest := uint64(math.MaxInt64)
	for _, provider := range providers {
		if limit, err := provider(); err == nil && limit > 0 {
			lowest = min(lowest, limit)
		}
	}
	if lowest == math.MaxInt64 {
		return fallbackMemoryBytes
	}
	return int64(lowest)
}

func readMappingLimit(root fs.FS) int64 {
	text, _ := fs.ReadFile(root, "proc/sys/vm/max_map_count") // An unreadable file fails to parse.
	limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return fallbackMappings
	}
	return limit
}

func readDescriptorLimit() int64 {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fallbackDescriptors
	}
	return int64(min(limit.Cur, math.MaxInt32))
}
