package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// The page caches of a maintenance session are Limits.MemoryBytes divided by these.
const (
	mainCacheDivisor      = 16
	temporaryCacheDivisor = 4
)

// Maintenance configures a session whose statements the node itself writes.
type Maintenance struct {
	// TempBytes is added to the limit of the session's temporary files.
	TempBytes int64
	// IsTrial makes each transaction write a private copy of its snapshot. It takes no write lock, and cannot commit.
	IsTrial bool
}

// StartMaintenance must precede the session's first statement. The session then keeps one connection, which no other
// session reuses. It fires only temporary triggers, enforces no foreign key, may write the shadow tables of virtual
// tables, and has no transaction timeout. It must never run a client's statements.
func (s *Session) StartMaintenance(ctx context.Context, maintenance Maintenance) error {
	return s.runGuarded(ctx, EffectRead, func(ctx context.Context) error {
		call := execution{session: s}
		if err := call.connect(ctx); err != nil {
			return err
		}
		c := s.connection
		s.maintenance, c.hasSessionState, c.files.extraTempBytes = &maintenance, true, maintenance.TempBytes
		c.setForeignKeys(false)
		_, triggerError := c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
		_, defensiveError := c.sqlite.Config(sqlite3.DBCONFIG_DEFENSIVE, false)
		memoryKiB := s.database.options.Limits.MemoryBytes >> 10
		return errors.Join(triggerError, defensiveError,
			c.executeInternal(fmt.Sprintf("PRAGMA main.cache_size=-%d; PRAGMA temp.cache_size=-%d",
				memoryKiB/mainCacheDivisor, memoryKiB/temporaryCacheDivisor)))
	})
}

// ForeignKey describes a foreign key of the main database. Child and Parent are table names in the form of chain.FoldName.
type ForeignKey struct {
	Child, Parent string
	ChildColumns  []string
	// ParentColumns is nil if the parent table or one of its columns does not exist.
	ParentColumns []string
	// OrphanQuery selects one text for each child row without a parent, which encodes the values of ChildColumns.
	OrphanQuery string
}

// ListForeignKeys returns the foreign keys of the main database.
func (s *Session) ListForeignKeys(ctx context.Context) ([]ForeignKey, error) {
	return s.describeForeignKeys(ctx, mainTables)
}

// ListForeignKeysWith returns the foreign keys that the main database would have with temporaryTable in place of its table of that name.
func (s *Session) ListForeignKeysWith(ctx context.Context, temporaryTable string) ([]ForeignKey, error) {
	hasName := "name = " + sqlite3.Quote(temporaryTable) + " COLLATE NOCASE"
	return s.describeForeignKeys(ctx, mainTables+" AND NOT "+hasName+
		" UNION ALL SELECT name, sql, 'temp' FROM temp.sqlite_schema WHERE type = 'table' AND "+hasName)
}

func (s *Session) describeForeignKeys(ctx context.Context, tables string) (result []ForeignKey, err error) {
	keys, err := listForeignKeysAmong(func(sql string, visit func([]string) error) error {
		_, err := s.Execute(ctx, &Statement{SQL: sql}, textRowWriter(visit))
		return err
	}, tables)
	for _, key := range keys {
		listed := ForeignKey{Child: key.child, Parent: key.parent, ChildColumns: key.childColumns, OrphanQuery: key.buildOrphanQuery()}
		if !slices.Contains(key.parentColumns, "") {
			listed.ParentColumns = key.parentColumns
		}
		result = append(result, listed)
	}
	return result, err
}
