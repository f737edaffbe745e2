package node

import (
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/task"
)

// minRotationInterval keeps a short gc_grace from allocating log files all the time.
const minRotationInterval = time.Minute

// rotateLogs removes released records from the node's log and its replica copies within two intervals.
// Without further commits, they would stay in the last file, also after their tenant has expired.
func (n *node) rotateLogs(current *runningEpoch) {
	var boundary uint64
	for range task.Repeat(current.lifetime, "log rotation", max(n.config.GCGrace, minRotationInterval)) {
		dropErr := current.log.DropReleasedBefore(current.lifetime, boundary)
		next, err := current.log.File().Rotate()
		if boundary = max(boundary, next); current.lifetime.Err() != nil {
			return
		}
		if err = errors.Join(dropErr, err, n.replication.RotateCopies()); err != nil {
			slog.Warn("rotating the logs failed and will be repeated", "error", err)
		}
	}
}
