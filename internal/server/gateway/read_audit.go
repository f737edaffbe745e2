package gateway

import (
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// readAuditInterval is how long one audit record covers the same read by the same token.
	readAuditInterval = 10 * time.Minute
	maxAuditedReads   = 4096
)

// ReadAuditor records reads of history that take many requests, such as statements or pages, once for all of them.
type ReadAuditor struct {
	gateway     *Gateway
	recordTimes *lru.Cache[string, time.Time]
}

// NewReadAuditor returns a ReadAuditor that writes to the audit log of g.
func (g *Gateway) NewReadAuditor() *ReadAuditor {
	recordTimes, _ := lru.New[string, time.Time](maxAuditedReads) // Fails only for a size below 1.
	return &ReadAuditor{gateway: g, recordTimes: recordTimes}
}

// RecordRead writes a record unless the caller has a recent one with the same details. Every read of
// a staff member is recorded. An error refuses the read.
func (a *ReadAuditor) RecordRead(c *Call, details AuditDetails) error {
	read := fmt.Sprint(c.Identity.String(), details)
	if recordTime, _ := a.recordTimes.Get(read); time.Since(recordTime) < readAuditInterval && !c.Identity.HasHolder() {
		return nil
	}
	if err := a.gateway.Limits.CheckAuditRate(c); err != nil {
		return err
	}
	if err := a.gateway.AuditLog.WriteRecord(c, OutcomeOK, details); err != nil {
		return err
	}
	a.recordTimes.Add(read, time.Now())
	return nil
}
