package api

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// auditDetails holds the parameters and results of an audited action. It must hold no secret.
type auditDetails map[string]any

// auditRecord is one line of the audit log. Outcome is "started", "ok" or an error code.
type auditRecord struct {
	Time    time.Time    `json:"time"`
	Node    string       `json:"node"`
	Action  string       `json:"action"`
	Actor   string       `json:"actor"`
	Client  string       `json:"client"`
	Tenant  string       `json:"tenant,omitempty"`
	Outcome string       `json:"outcome"`
	Details auditDetails `json:"details,omitempty"`
}

// auditLog appends JSON lines to a file. It opens the file for each
// record, so the file can be rotated without a signal.
type auditLog struct {
	files vfs.FS
	path  string
	node  string
}

// runAudited records the call before and after action, so that an action that a
// crash interrupts has a record too. action may add its results to details.
func (l auditLog) runAudited(c *call, details auditDetails, action func() error) error {
	l.writeRecord(c, "started", details)
	err := action()
	outcome := "ok"
	if err != nil {
		outcome = string(failure.CodeOf(err))
	}
	l.writeRecord(c, outcome, details)
	return err
}

// writeRecord falls back to the process log: a full disk must not prevent a revocation or a move.
func (l auditLog) writeRecord(c *call, outcome string, details auditDetails) {
	line, err := json.Marshal(auditRecord{
		Time: time.Now().UTC(), Node: l.node, Action: getAuditAction(c), Actor: c.identity.String(),
		Client: c.getClientAddress(), Tenant: c.tenantName, Outcome: outcome, Details: details,
	})
	if err == nil {
		err = l.appendLine(line)
	}
	if err != nil {
		slog.Error("cannot write the audit log", "record", string(line), "error", err)
	}
}

// getAuditAction tells apart the two calls that share a route.
func getAuditAction(c *call) string {
	if c.isImport() {
		return "import"
	}
	return c.endpoint.name
}

func (l auditLog) appendLine(line []byte) error {
	file, err := l.files.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Sync(), file.Close())
}
