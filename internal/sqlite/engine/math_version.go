package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// An index finds its rows only with the math functions that built it, so each state of a database has a MathVersion:
//
//   - RoundedMath if the header has the marker, which every commit sets that uses RoundedMath in a definition.
//   - LegacyMath if the header lacks it and a table or index calls a math function.
//   - Otherwise nothing stored depends on the version, and it is RoundedMath once every node has that.
//
// The marker is a value of the suggested cache size. This build of SQLite ignores that field and cannot set it,
// any other accepts the value, and VACUUM keeps it. So it follows a fork, a restore and an export.

const roundedMathMarker = 509

// MathDefinitionsQuery lists the table and the definition of each object that may store the result of a function.
const MathDefinitionsQuery = "SELECT tbl_name, sql FROM main.sqlite_schema WHERE rootpage > 0 AND sql NOTNULL"

var errTemporaryMathIndex = errors.New("the math functions of the database have changed, and a temporary table may depend on them")

// mathState is what a connection knows of its MathVersion.
type mathState struct {
	version MathVersion
	// isSchemaKnown means that isUsedBySchema describes the committed schema.
	isSchemaKnown, isUsedBySchema bool
	isUsedByTemporarySchema       bool
	// tables has the folded names of the committed tables whose definition or index calls a math function.
	tables map[string]bool
	// hasRebuiltIndexes means that the open transaction has rebuilt the indexes of tables.
	hasRebuiltIndexes bool
	hasHiddenIndexes  bool // for the current statement
}

func (h cachedHeader) hasMathMarker() bool {
	return binary.BigEndian.Uint32(h.schemaFields[cacheSizeOffset-schemaCookieOffset:]) == roundedMathMarker
}

func (d *Database) allowsNewFunctions() bool {
	return d.options.AllowsNewFunctions == nil || d.options.AllowsNewFunctions()
}

// selectMathVersion precedes each statement. A transaction keeps the version of its first write.
func (c *connection) selectMathVersion() error {
	main, state := &c.files.main, &c.math
	if main.level >= vfs.LOCK_RESERVED {
		return nil
	}
	if main.hasMathMarker = c.header.hasMathMarker(); !main.hasMathMarker && !state.isSchemaKnown {
		tables, err := c.listMathTables()
		if err != nil {
			return err
		}
		state.isSchemaKnown, state.isUsedBySchema, state.tables = true, len(tables) > 0, map[string]bool{}
		for _, table := range tables {
			state.tables[table] = true
		}
	}
	if main.hasMathMarker || !state.isUsedBySchema && c.database.allowsNewFunctions() {
		return c.setMathVersion(RoundedMath)
	}
	return c.setMathVersion(LegacyMath)
}

// listMathTables returns the folded names of the tables whose definition or index calls a math function.
func (c *connection) listMathTables() (tables []string, err error) {
	err = c.visitRows(MathDefinitionsQuery, func(row []string) error {
		if CallsMathFunction(row[1]) {
			tables = append(tables, foldName(row[0]))
		}
		return nil
	})
	slices.Sort(tables)
	return slices.Compact(tables), err
}

func (c *connection) setMathVersion(version MathVersion) error {
	if version != c.math.version && c.math.isUsedByTemporarySchema && c.hasTemporaryState {
		c.isBroken = true
		return errTemporaryMathIndex
	}
	c.math.version = version
	return nil
}

// recordMathUse precedes the run of the current statement. One that rebuilds every index replaces LegacyMath.
func (c *connection) recordMathUse() error {
	statement, state := c.current, &c.math
	rebuildsIndexes := c.session.isMathMigration || statement.isFullReindex && c.sqlite.GetAutocommit()
	if rebuildsIndexes && state.isUsedBySchema && c.database.allowsNewFunctions() {
		c.files.main.hasMathMarker = true
		return c.setMathVersion(RoundedMath)
	}
	state.hasRebuiltIndexes = state.hasRebuiltIndexes || rebuildsIndexes && !c.session.isMathMigration
	switch {
	case !statement.callsMathFunction:
	case !statement.needsWriteLock():
		state.isUsedByTemporarySchema = true
	case state.version == RoundedMath:
		c.files.main.hasMathMarker = true
	default:
		state.isUsedBySchema = true
	}
	return nil
}

// settleMathVersion follows the end of a transaction. Only a client's commit starts a migration,
// so that a fork or a restored state which is only read keeps its checksum.
func (c *connection) settleMathVersion() {
	if c.math.hasRebuiltIndexes && c.files.main.committedTxid != 0 {
		c.database.legacyIndexes.recordRebuild(c.files.main.committedTxid)
	}
	if c.math.hasRebuiltIndexes = false; !c.math.isUsedBySchema {
		return
	}
	c.math.isSchemaKnown = c.math.isSchemaKnown && !c.hasChangedSchema
	d := c.database
	if c.files.main.committedTxid != 0 && c.math.version == LegacyMath && d.allowsNewFunctions() && d.isMigratingMath.CompareAndSwap(false, true) {
		go func() {
			// After a failure the flag stays set, so that writers wait for only one attempt.
			if err := d.migrateMath(context.Background()); err == nil {
				d.isMigratingMath.Store(false)
			} else if !d.isClosed.Load() {
				slog.Warn("the indexes keep math functions that depend on the processor; run REINDEX, with a longer timeout if needed",
					"owner", d.options.Owner, "error", err)
			}
		}()
	}
}

// migrateMath rebuilds the indexes that may depend on LegacyMath, in one transaction and within one query timeout.
func (d *Database) migrateMath(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.options.Limits.QueryTimeout)
	defer cancel()
	session, err := d.OpenSession(ctx, false)
	if err != nil {
		return err
	}
	defer session.Close()
	session.isMathMigration = true
	if err := session.ExecuteScript(ctx, "BEGIN IMMEDIATE"); err != nil {
		return err
	}
	var statements []string
	_, err = session.Execute(ctx, &Statement{SQL: MathDefinitionsQuery}, textRowWriter(func(row []string) error {
		if reindex := "REINDEX main." + sqlite3.QuoteIdentifier(row[0]); CallsMathFunction(row[1]) && !slices.Contains(statements, reindex) {
			statements = append(statements, reindex)
		}
		return nil
	}))
	if err != nil {
		return err
	}
	// The pragma writes the header, even if the tables have no index.
	_, err = session.Execute(ctx, &Statement{SQL: "SELECT CAST(user_version AS TEXT) FROM builtin.pragma_user_version"},
		textRowWriter(func(row []string) error {
			statements = append(statements, "PRAGMA user_version="+row[0], "COMMIT")
			return nil
		}))
	for _, sql := range statements {
		if err == nil {
			err = session.ExecuteScript(ctx, sql)
		}
	}
	return errors.Join(err, session.Confirm(ctx))
}

// WriteMathVersion records in the header of a closed database file that its indexes agree with version.
func WriteMathVersion(file interface {
	io.ReaderAt
	io.WriterAt
}, version MathVersion) (isChanged bool, _ error) {
	var header [headerSize]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || parseCachedHeader(header[:]).hasMathMarker() == (version == RoundedMath) {
		return false, err
	}
	// The field is big-endian, and has 1 for 65,536.
	firstPage := make([]byte, int(header[pageSizeOffset])<<8|int(header[pageSizeOffset+1])<<16)
	if _, err := file.ReadAt(firstPage, 0); err != nil {
		return false, err
	}
	var value uint32
	if version == RoundedMath {
		value = roundedMathMarker
	}
	setCacheSizeField(firstPage, value)
	_, err := file.WriteAt(firstPage, 0)
	return true, err
}
