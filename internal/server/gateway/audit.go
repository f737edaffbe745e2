package gateway

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// AuditDetails holds the parameters and results of an audited action. It must hold no secret.
type AuditDetails map[string]any

// auditRecord is one line of the audit log. Outcome is "started", "ok" or an error code.
type auditRecord struct {
	Time    time.Time    `json:"time"`
	Node    string       `json:"node"`
	Action  string       `json:"action"`
	Actor   string       `json:"actor"`
	Client  string       `json:"client"`
	Tenant  string       `json:"tenant,omitempty"`
	Outcome string       `json:"outcome"`
	Details AuditDetails `json:"details,omitempty"`
}

// AuditLog appends JSON lines to a file. It opens the file for each
// record, so the file can be rotated without a signal.
type AuditLog struct {
	files vfs.FS
	path  string
	node  string
}

// RunAudited records the call before and after action, so that an action that a
// crash interrupts has a record too. action may add its results to details.
func (l AuditLog) RunAudited(c *Call, details AuditDetails, action func() error) error {
	l.WriteRecord(c, "started", details)
	err := action()
	outcome := "ok"
	if err != nil {
		outcome = string(failure.CodeOf(err))
	}
	l.WriteRecord(c, outcome, details)
	return err
}

// WriteRecord falls back to the process log: a full disk must not prevent a revocation or a move.
func (l AuditLog) WriteRecord(c *Call, outcome string, details AuditDetails) {
	line, err := json.Marshal(auditRecord{
		Time: time.Now().UTC(), Node: l.node, Action: getAuditAction(c), Actor: c.Identity.String(),
		Client: c.getClientAddress(), Tenant: c.TenantName, Outcome: outcome, Details: details,
	})
	if err == nil {
		err = l.appendLine(line)
	}
	if err != nil {
		slog.Error("cannot write the audit log", "record", string(line), "error", err)
	}
}

// getAuditAction tells apart the two calls that share a route.
func getAuditAction(c *Call) string {
	if c.IsImport() {
		return "import"
	}
	return c.Endpoint.Name
}

func (l AuditLog) appendLine(line []byte) error {
	file, err := l.files.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Sync(), file.Close())
}
