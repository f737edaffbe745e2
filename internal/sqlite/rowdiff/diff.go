// Package rowdiff lists the rows in which two states of a database differ. It needs only their pages.
//
// It merges the two b-trees of each table in key order, and skips the subtrees that both states share.
// See journal/row-diff.md.
package rowdiff

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// Options configures Open.
type Options struct {
	// Table, if not empty, selects one table by its name in either state. A virtual table selects its shadow tables.
	Table string
	// ChangedPages has, in any order, at least the pages that both states have with different images. If it is nil,
	// or does not account for the difference of the database checksums, all rows are compared.
	ChangedPages iter.Seq[uint32]
	// ComputesVirtualColumns evaluates the virtual generated columns of changed rows. Otherwise they are NULL.
	ComputesVirtualColumns bool
	// Schemas may be nil.
	Schemas *SchemaCache
	// Engine configures the SQL connections that read the schemas. Its Owner also applies to Memory.
	Engine engine.Options
	// Memory, if not nil, provides the buffers of pages and rows.
	Memory   *resource.Pool
	Throttle parallel.Throttle
	// ReadSlots, if not nil, bounds the concurrent reads of pages by all diffs that share it.
	ReadSlots *semaphore.Weighted

	// onlyScans lets tests reach scanTables in a small database.
	onlyScans bool
}

// Operation is what happened to a row.
type Operation string

// The operations.
const (
	Insert Operation = "insert"
	Update Operation = "update"
	Delete Operation = "delete"
)

// Change is a row that differs. The caller may keep its values, but must not modify their bytes.
type Change struct {
	Table     *TablePair
	Operation Operation
	// Key has a value for each KeyColumn of the table: that of Before, unless the row was inserted.
	Key []engine.Value
	// Before and After have a value for each column of Table.Before and Table.After. One is nil if the row is absent.
	Before, After []engine.Value
}

// The indexes of the two states in arrays.
const (
	fromSide = iota
	toSide
	sideCount
)

// Diff is the difference of two states. It is safe for concurrent use.
type Diff struct {
	options       Options
	states        [sideCount]*state
	tables        []*TablePair
	schemaChanges []SchemaChange
	// dirty is nil if no subtree is known to be shared.
	dirty *pageSet
}

// Open reads the schemas, and finds the subtrees that have changed. from may be the later state, and nil stands for an
// empty database. The caller closes the sources after the Diff. An Options.Table that neither has is failure.NotFound.
func Open(ctx context.Context, from, to chain.PageSource, options Options) (_ *Diff, err error) {
	d := &Diff{options: options}
	defer func() {
		if err != nil {
			err = errors.Join(explainError(err), d.Close())
		}
	}()
	schemas := cmp.Or(options.Schemas, &SchemaCache{})
	loads, loadContext := errgroup.WithContext(ctx)
	for side, source := range [sideCount]chain.PageSource{from, to} {
		d.states[side] = newState(source, options)
		loads.Go(func() (err error) {
			defer parallel.RecoverPanic(&err)
			return d.states[side].loadSchema(loadContext, schemas)
		})
	}
	candidates := d.collectCandidates()
	if candidates != nil {
		loads.Go(func() (err error) {
			defer parallel.RecoverPanic(&err)
			return d.prefetchCandidates(loadContext, candidates)
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	if err := d.matchSchemas(); err != nil {
		return nil, err
	}
	if err := d.checkCapturedKeys(ctx); err != nil {
		return nil, err
	}
	if candidates != nil {
		if d.dirty, err = d.findDirtyPages(ctx, candidates); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// checkCapturedKeys refuses a table that an application has ordered by another collation than the one of that name here.
func (d *Diff) checkCapturedKeys(ctx context.Context) error {
	isCollated := func(column KeyColumn) bool { return column.Collation != "BINARY" }
	for side, current := range d.states {
		if isCaptured := d.options.Engine.IsCaptured; isCaptured == nil || !isCaptured(current.getPosition().Txid) {
			continue
		}
		for _, pair := range d.tables {
			if table := pair.getSide(side); table != nil && slices.ContainsFunc(table.Key, isCollated) {
				// The engine checks the order before it opens the table.
				if _, err := current.queryRows(ctx, "SELECT 1 FROM main."+QuoteIdentifier(table.Name)+" LIMIT 1"); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Close ends the SQL connections of d.
func (d *Diff) Close() error {
	return errors.Join(d.states[fromSide].close(), d.states[toSide].close())
}

// ListTables returns the selected tables of both states, changed or not, in the order of their changes.
func (d *Diff) ListTables() []*TablePair { return slices.Clone(d.tables) }

// ListSchemaChanges returns the selected objects whose definitions differ.
func (d *Diff) ListSchemaChanges() []SchemaChange { return slices.Clone(d.schemaChanges) }

// ListObjectsBefore returns the whole schema of the first state, in the order of sqlite_schema.
func (d *Diff) ListObjectsBefore() []Object { return slices.Clone(d.states[fromSide].objects) }

// ListObjectsAfter is ListObjectsBefore for the second state.
func (d *Diff) ListObjectsAfter() []Object { return slices.Clone(d.states[toSide].objects) }

// IsFullComparison reports whether d reads all rows of its tables.
func (d *Diff) IsFullComparison() bool { return d.dirty == nil }

// ReadChanges yields each change, by table and then in the order of the table's key. It ends after an error.
func (d *Diff) ReadChanges(ctx context.Context) iter.Seq2[Change, error] {
	return d.readTableRange(ctx, 0, len(d.tables))
}

// ReadTableChanges is ReadChanges for one element of ListTables.
func (d *Diff) ReadTableChanges(ctx context.Context, table *TablePair) iter.Seq2[Change, error] {
	index := slices.Index(d.tables, table)
	return d.readTableRange(ctx, index, index+1)
}

func (d *Diff) readTableRange(ctx context.Context, startIndex, endIndex int) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		err := d.visitSteps(ctx, Cursor{TableIndex: startIndex}, endIndex, 0, func(change *Change, _ Cursor) bool {
			return change == nil || yield(*change, nil)
		})
		if err != nil {
			yield(Change{}, err)
		}
	}
}

// Cursor is a position among the rows of a Diff. It stays valid for the same states and Options.Table.
// The zero Cursor precedes all rows.
type Cursor struct {
	TableIndex int
	// Page, if not 0, and CellIndex locate the last row that was compared, in the first state or else the second.
	Page            uint32
	CellIndex       int
	IsInSecondState bool
}

// VisitChanges calls visit for each change after start until it returns false. next resumes after that change.
// While it compares equal rows it also calls visit with a nil change, so that the caller can bound its time.
// expectedCount, which may be 0, sizes the first reads.
func (d *Diff) VisitChanges(ctx context.Context, start Cursor, expectedCount int, visit func(change *Change, next Cursor) bool) error {
	if start.TableIndex < 0 || start.TableIndex > len(d.tables) {
		return errInvalidCursor
	}
	return d.visitSteps(ctx, start, len(d.tables), expectedCount, visit)
}

var (
	errInvalidCursor = failure.Errorf(failure.InvalidRequest, "the cursor does not belong to this diff")
	errStopped       = errors.New("the visitor has stopped")
)

func (d *Diff) visitSteps(ctx context.Context, start Cursor, endIndex, expectedCount int, visit func(*Change, Cursor) bool) error {
	memory := d.options.Memory.NewReservation(d.options.Engine.Owner)
	defer memory.Release()
	for cursor := start; cursor.TableIndex < endIndex; cursor = (Cursor{TableIndex: cursor.TableIndex + 1}) {
		if !d.MayDiffer(d.tables[cursor.TableIndex]) {
			continue
		}
		if err := d.compareTable(ctx, cursor, expectedCount, memory, visit); errors.Is(err, errStopped) {
			return nil
		} else if err != nil {
			return explainError(err)
		}
	}
	return nil
}

// MayDiffer returns false only for a table without changes. It reads no page.
func (d *Diff) MayDiffer(table *TablePair) bool {
	return !d.canSkipSubtrees(table) || table.Before.rootPage != table.After.rootPage || d.dirty.contains(table.After.rootPage)
}

func (d *Diff) getPageSize() int {
	return max(d.states[fromSide].header.PageSize, d.states[toSide].header.PageSize)
}

func (d *Diff) canSkipSubtrees(table *TablePair) bool { return d.dirty != nil && table.hasSameLayout }

// explainError gives a code to an error that the content of a database causes.
func explainError(err error) error {
	if errors.Is(err, btree.ErrMalformed) {
		return failure.Errorf(failure.Conflict, "the rows cannot be compared, because the database is corrupt; "+
			"run PRAGMA integrity_check at both points: %w", err)
	}
	if sqlError, isSQL := errors.AsType[*engine.Error](err); isSQL && failure.CodeOf(err) == failure.Internal && sqlError.Code != engine.CodeInternal {
		return failure.Errorf(failure.Conflict, "the rows cannot be compared, because a statement has failed: %w", err)
	}
	return err
}
