package walreader

import (
	"os"
	"time"
)

// pathCheckInterval bounds the time for which the commits of a file are read after its path has changed.
const pathCheckInterval = 100 * time.Millisecond

// verifyPath reports whether the given path has named the open file within maxAge, and otherwise marks the file as
// replaced. No inotify event announces a changed symbolic link, a renamed ancestor or a mount. It is safe for concurrent use.
func (r *Reader) verifyPath(maxAge time.Duration) bool {
	start, timeline, isRecent := time.Now(), &r.timeline, false
	if timeline.update(func() { isRecent = maxAge > 0 && start.Sub(timeline.pathTime) < maxAge }); isRecent {
		return true
	}
	if info, err := os.Stat(r.givenPath); err == nil && os.SameFile(info, r.databaseInfo) {
		timeline.update(func() {
			if !timeline.isPathStale && start.After(timeline.pathTime) {
				timeline.pathTime = start
			}
		})
		return true
	}
	_ = r.watcher.update(func() { // The next Refresh returns the error.
		// An event has stopped the watermark at the time of the change.
		if !r.events.isReplaced {
			r.events.isReplaced = true
			r.watcher.setPending(r.events)
			timeline.update(func() { timeline.isPathStale = true })
		}
	})
	return false
}
