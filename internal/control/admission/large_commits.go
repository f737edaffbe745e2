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

// AdmitLargeCommit refuses a commit of sizeBytes to log if the node log is full without it. Transactions
// of different tenants that overlap have all passed AdmitWrite at the same utilization.
func (w *Writes) AdmitLargeCommit(log *nodelog.TenantLog, sizeBytes int64) (release func(), err error) {
	commits, tenantCap := &w.largeCommits, w.getTenantCap()
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	var logBytes int64
	for other, expectedBytes := range commits.expectedBytes {
		logBytes += max(0, min(expectedBytes, tenantCap)-other.Size())
	}
	if logBytes += w.log.MeasureUsage(tenantCap).CappedBytes; logBytes >= w.config.MaxLogBytes {
		w.refusedCount.Add(1)
		return nil, failure.Errorf(failure.BacklogFull,
			"the transaction is rolled back: concurrent ones have filled the node log to %d bytes (max_log_bytes %d)",
			logBytes, w.config.MaxLogBytes)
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
