package gateway

import (
	"bytes"
	"errors"
	"io"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// The writers that wait for a transaction's lock can use up their tenant's limits. A refusal of the transaction's end
// would then keep the lock until a timeout. So an end that a limit refuses runs under Limits.TransactionEnds instead.
// Its body and its response are small, and each open transaction needs one.

const (
	maxTransactionEnds = 16384
	// MaxTenantTransactionEnds is a scope's limit in Limits.TransactionEnds. It equals its limit of sessions.
	MaxTenantTransactionEnds = 4096
)

// AdmitTransactionEnd follows the refusal of c by a limit. It reports whether c may run because it ends a transaction.
func (l *Limits) AdmitTransactionEnd(c *Call) bool {
	if c.isAdmittedAsEnd {
		return true
	}
	if !c.Endpoint.isSQL() || !c.isTransactionEnd() || c.reserve(l.TransactionEnds, 1) != nil {
		return false
	}
	c.Memory.Release()
	c.Memory, c.isAdmittedAsEnd = resource.Allowance{}, true
	return true
}

func (c *Call) isTransactionEnd() bool {
	switch {
	case c.Message != nil:
		return c.Message.IsTransactionEnd()
	case !c.readShortBody():
		return false
	case c.Endpoint.Body == SQLMessageBody:
		return hrana.IsForwardedTransactionEnd(bytes.Clone(c.Body))
	}
	return hrana.IsTransactionEnd(bytes.Clone(c.Body), c.Endpoint.SQLFormat)
}

// readShortBody reports whether c.Body is the whole body and has at most hrana.MaxEndBytes. It reads no longer one.
func (c *Call) readShortBody() bool {
	length := c.Request.ContentLength
	if c.bodyState == bodyPartlyRead && length > 0 && length <= hrana.MaxEndBytes && c.Request.Header.Get("Expect") == "" {
		reader := &bodyReader{call: c, limit: length, deadline: time.Now().Add(bodyInspectionTimeout)}
		c.Body, _ = io.ReadAll(reader) // reader keeps its error.
		if c.bodyState = bodyFailed; errors.Is(reader.err, io.EOF) {
			c.bodyState = bodyRead
		}
	}
	return c.bodyState == bodyRead && len(c.Body) <= hrana.MaxEndBytes
}
