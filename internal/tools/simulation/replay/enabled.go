//go:build replay

package replay

import "runtime"

// IsEnabled reports that Start takes effect, and that simulated time passes while goroutines wait for mutexes.
const IsEnabled = true

// Start lets seed schedule the caller's bubble, of which the caller must be the only running goroutine.
func Start(seed uint64) { runtime.StartReplay(seed) }

// CountDecisions returns the number of random values that the bubble has used. Two runs that diverge differ in it.
func CountDecisions() uint64 { return runtime.CountReplayDecisions() }
