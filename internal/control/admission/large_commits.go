package admission

import (
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// largeCommits holds the expected size of each log to which a large transaction is being appended.
type largeCommits struct {
	mutex         sync.Mutex
	expectedBytes map[*nodelog.TenantLog]int64
}

// getLogCeiling returns the size of the node log from which every commit is refused, a deletion too.
func (w *Writes) getLogCeiling() int64 {
	return w.config.MaxLogBytes + w.config.MaxLogBytes/deletionLogDivisor
}

// CheckLogCeiling refuses a commit of any size once the node log has reached getLogCeiling.
func (w *Writes) CheckLogCeiling() error {
	// This upper bound needs no pass over the tenants.
	if sample := w.latest.Load(); sample.CappedBytes+int64(w.log.End()-sample.logEnd) < w.getLogCeiling() {
		return nil
	}
	return w.checkLogBytes(w.log.MeasureUsage(w.getTenantCap()).CappedBytes, w.getLogCeiling())
}

func (w *Writes) checkLogBytes(logBytes, limitBytes int64) error {
	if logBytes < limitBytes {
		return nil
	}
	w.refusedCount.Add(1)
	return failure.Errorf(failure.BacklogFull,
		"the transaction is rolled back: other ones have filled the node log to %d bytes (max_log_bytes %d)",
		logBytes, w.config.MaxLogBytes)
}

// AdmitLargeCommit refuses a commit of sizeBytes to log if the node log is full without it. Transactions
// of different tenants that overlap have all passed AdmitWrite at the same utilization.
func (w *Writes) AdmitLargeCommit(log *nodelog.TenantLog, sizeBytes int64) (release func(), err error) {
	return w.reserveLogSpace(log, sizeBytes, w.config.MaxLogBytes)
}

// AdmitLargeDeletion is AdmitLargeCommit with the limit getLogCeiling.
func (w *Writes) AdmitLargeDeletion(log *nodelog.TenantLog, sizeBytes int64) (release func(), err error) {
	return w.reserveLogSpace(log, sizeBytes, w.getLogCeiling())
}

func (w *Writes) reserveLogSpace(log *nodelog.TenantLog, sizeBytes, limitBytes int64) (release func(), err error) {
	commits, tenantCap := &w.largeCommits, w.getTenantCap()
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	var logBytes int64
	for other, expectedBytes := range commits.expectedBytes {
		logBytes += max(0, min(expectedBytes, tenantCap)-other.Size())
	}
	if err := w.checkLogBytes(logBytes+w.log.MeasureUsage(tenantCap).CappedBytes, limitBytes); err != nil {
		return nil, err
	}
	if commits.expectedBytes == nil {
		commits.expectedBytes = map[*nodelog.TenantLog]int64{}
	}
	commits.expectedBytes[log] = log.Size() + sizeBytes
	return func() {
		commits.mutex.Lock()
		defer commits.mutex.Unlock()
		delete(commits.expectedBytes, log)
	}, nil
}
