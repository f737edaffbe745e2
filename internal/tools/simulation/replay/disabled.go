//go:build !replay

package replay

// IsEnabled reports that Start takes effect, and that simulated time passes while goroutines wait for mutexes.
const IsEnabled = false

// Start has no effect in this build.
func Start(uint64) {}

// CountDecisions returns 0 in this build.
func CountDecisions() uint64 { return 0 }
