package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/audit"
)

// The outcomes that are no error code.
const (
	OutcomeStarted = "started"
	OutcomeOK      = "ok"
)

const (
	// auditCopyTimeout bounds the wait for the second copy of a record that precedes an action.
	auditCopyTimeout = 10 * time.Second
	// outcomeCopyTimeout is shorter, because it delays a reply that does not depend on it.
	outcomeCopyTimeout = 3 * time.Second
	// A staff token's refused calls are recorded up to this rate, after this burst.
	auditedRefusalRate, auditedRefusalBurst = 1, 200
)

// AuditDetails holds the parameters and results of an audited action.
// It must hold no secret, and none of a tenant's rows, since the log outlasts a purge.
type AuditDetails map[string]any

// AuditLog records calls.
type AuditLog struct {
	*audit.Log
	lifetime     context.Context
	refusalRates *RateTable[string]
}

// RunAudited records the call before and after action, so that an action that a crash interrupts has a record too.
// It refuses the call, without running action, unless the first record is durable. action may add its results to details.
func (l AuditLog) RunAudited(c *Call, details AuditDetails, action func() error) error {
	if err := l.WriteRecord(c, OutcomeStarted, details); err != nil {
		return err
	}
	err := action()
	l.writeOutcome(c, err, details)
	return err
}

// WriteRecord returns nil once the record is durable. Otherwise the caller must refuse the call with the error.
func (l AuditLog) WriteRecord(c *Call, outcome string, details AuditDetails) error {
	err := l.appendRecord(c, outcome, details, auditCopyTimeout)
	if failure.CodeOf(err) == failure.Unavailable {
		// One copy of the record may exist, so the refusal follows it. A second wait would only delay the reply.
		_ = l.appendRecord(c, string(failure.Unavailable), nil, replicaRoundTimeout)
	}
	return err
}

// replicaRoundTimeout suffices for a copy to a healthy replica.
const replicaRoundTimeout = 200 * time.Millisecond

// writeOutcome falls back to the process log, because the call has had its effect.
func (l AuditLog) writeOutcome(c *Call, result error, details AuditDetails) {
	outcome := OutcomeOK
	if result != nil {
		outcome = string(failure.CodeOf(result))
	}
	err := l.appendRecord(c, outcome, details, outcomeCopyTimeout)
	if failure.CodeOf(err) == failure.InvalidRequest {
		err = l.appendRecord(c, outcome, AuditDetails{"omitted": "the result exceeds the size of a record"}, outcomeCopyTimeout)
	}
	if err != nil {
		slog.Warn("the outcome of a call may be missing from the audit log",
			"action", getAuditAction(c), "actor", c.Identity.String(), "tenant", c.TenantName, "outcome", outcome, "error", err)
	}
}

// recordRefusal records a call that exceeds the role of a staff token.
func (l AuditLog) recordRefusal(c *Call, refusal error) {
	if l.refusalRates.AllowRequest(c.Identity.Holder.TokenID) {
		l.writeOutcome(c, refusal, nil)
	}
}

func (l AuditLog) appendRecord(c *Call, outcome string, details AuditDetails, copyTimeout time.Duration) (err error) {
	record := adminapi.AuditRecord{
		Action: getAuditAction(c), Actor: c.Identity.String(), Holder: c.Identity.Holder.Name, Role: c.Identity.Holder.Role,
		Client: c.getClientAddress(), Tenant: fmt.Sprintf("%.200s", cmp.Or(c.resolvedName, c.TenantName)), Outcome: outcome,
	}
	if len(details) > 0 {
		if record.Details, err = json.Marshal(details); err != nil {
			return err
		}
	}
	priority := audit.TenantPriority
	if c.Identity.Admin {
		priority = audit.StaffPriority
	}
	// An operation outlasts its request.
	ctx, cancel := context.WithTimeout(l.lifetime, copyTimeout)
	defer cancel()
	return l.AppendRecord(ctx, record, priority)
}

// getAuditAction tells apart the two calls that share a route, and gives the transports of SQL one name.
func getAuditAction(c *Call) string {
	switch {
	case c.IsImport():
		return "import"
	case c.Endpoint.isSQL() && c.PointText == nil:
		return "sql"
	}
	return c.Endpoint.Name
}
