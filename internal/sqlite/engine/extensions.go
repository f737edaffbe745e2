package engine

import (
	// The hash extension registers the algorithms that are linked.
	_ "crypto/md5"
	_ "crypto/sha1"
	_ "crypto/sha256"
	_ "crypto/sha512"
	"errors"

	"github.com/google/uuid"
	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/hash"
	"github.com/ncruces/go-sqlite3/ext/stats"
	uuidextension "github.com/ncruces/go-sqlite3/ext/uuid"
)

// removedFunctions are those of the binding's extensions that a tenant must not have.
var removedFunctions = []struct {
	name          string
	argumentCount int
}{
	{"uuid", 1}, {"uuid", 2}, {"uuid", 3}, // Some versions contain the node's hardware address or user id.
	{"percentile_cont", 2}, {"percentile_disc", 2}, {"mode", 1}, // No limit covers their memory.
	{"cbrt", 1}, {"cot", 1}, // Their results depend on the processor.
	{"sha3", 1}, {"sha3", 2}, // They exist only if another package links the algorithm.
}

// registerExtensions adds functions that libsql-server has. budget bounds the values that aggregates keep.
func registerExtensions(sqlite *sqlite3.Conn, budget valueBudget) error {
	generateUUID := func(call sqlite3.Context, _ ...sqlite3.Value) { call.ResultText(uuid.NewString()) }
	newPercentile := func() sqlite3.AggregateFunction { return &percentile{budget: budget} }
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	err := errors.Join(
		hash.Register(sqlite), uuidextension.Register(sqlite), stats.Register(sqlite),
		sqlite.CreateFunction("uuid4", 0, sqlite3.INNOCUOUS, generateUUID),
		sqlite.CreateWindowFunction("median", 1, flags, newPercentile),
		sqlite.CreateWindowFunction("percentile", 2, flags, newPercentile),
	)
	for _, function := range removedFunctions {
		err = errors.Join(err, sqlite.CreateFunction(function.name, function.argumentCount, 0, nil))
	}
	return err
}

// configureExtensions precedes the loading of the schema, which may call them.
func (c *connection) configureExtensions() error {
	if c.hasExtensions = c.database.allowsNewFunctions(); !c.hasExtensions {
		return nil
	}
	return registerExtensions(c.sqlite, func(byteCount int64) bool {
		if byteCount < 0 {
			c.files.watchdog.releaseBuffer(-byteCount)
			return true
		}
		return c.files.watchdog.chargeBuffer(byteCount, c.database.options.Limits.MemoryBytes/2)
	})
}

// checkExtensions replaces a connection that was opened before the end of an upgrade.
func (c *connection) checkExtensions() error {
	if c.hasExtensions || !c.database.allowsNewFunctions() {
		return nil
	}
	if c.isRetired = true; c.isReleasable() && c.current == nil {
		return errOutdatedConnection
	}
	return nil
}
