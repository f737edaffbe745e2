package clock

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Boot is a reading of a machine's uptime, which includes suspensions. An empty ID means that it is unknown.
type Boot struct {
	ID     string
	Uptime time.Duration
}

// ReadBoot returns the Boot of this machine, or the zero Boot if the kernel hides it.
func ReadBoot() Boot {
	var uptime unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return Boot{}
	}
	return Boot{ID: strings.TrimSpace(string(id)), Uptime: time.Duration(uptime.Nano())}
}

// BootAnchor ties a node's time to the uptime of one boot, which continues while the node's process is stopped.
type BootAnchor struct {
	BootID string `json:"boot_id"`
	// StartTime is the node's time less the uptime.
	StartTime chain.Time `json:"start_time"`
}

// UpdateAnchor returns the anchor of the node's time at boot, a current reading. It returns saved
// if that still holds, if the node's time is not confirmed, and in the period that a jump back repeats.
func (b *Bounded) UpdateAnchor(saved BootAnchor, boot Boot) BootAnchor {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	next := BootAnchor{BootID: boot.ID, StartTime: b.Now().Add(-boot.Uptime)}
	isUnchanged := next.BootID == saved.BootID && time.Duration(next.StartTime-saved.StartTime).Abs() <= tolerance
	isConfirmed := b.current.Load().confidence == confirmed && b.errorBound == (interval{})
	if isUnchanged || boot.ID == "" || !isConfirmed || b.measureBackwardStep() != 0 {
		return saved
	}
	return next
}

// ContinueAnchor takes a result of UpdateAnchor in the node's previous process, and a current reading boot.
// It precedes the first answer of the store.
func (b *Bounded) ContinueAnchor(saved BootAnchor, boot Boot) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if boot.ID != "" && boot.ID == saved.BootID {
		b.anchoredOffset = offset(saved.StartTime.Add(boot.Uptime)) - time.Since(b.origin)
	}
}

// recordStepSinceAnchor follows the first election, which has chosen elected at the time now. If no plausible
// clock continues the time of the previous process, all of them were stepped. It is called with the mutex held.
func (b *Bounded) recordStepSinceAnchor(now chain.Time, elected offset) {
	if size := elected - b.anchoredOffset; b.anchoredOffset != 0 && b.errorBound.contradicts(-size) {
		b.uncertainty.recordJump(now.Add(tolerance-size), now.Add(-tolerance), size)
	}
}
