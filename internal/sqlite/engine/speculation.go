package engine

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A writer that reads an absent page waits for the store while it holds the write lock. So its statements first run
// speculatively, beside those of other writers, only to make their pages present. That run has a read view and no
// transaction of the page store, so it cannot commit. See journal/cold-forks.md.

const (
	// maxSpeculationDuration bounds what a statement that computes, or a store that does not answer, can waste.
	maxSpeculationDuration = time.Second
	// The wait for a speculation and its run each take at most 1/speculationTimeoutDivisor of the query timeout.
	speculationTimeoutDivisor = 4
	// After maxWarmSpeculations in a row that need no absent page, only a writer that misses one starts them again.
	maxWarmSpeculations = 16
	// maxDiscardedBytes bounds the pages that the commit of a speculation makes present.
	maxDiscardedBytes = 4 << 20
)

var errSpeculationEnded = errors.New("a speculative transaction has outgrown SQLite's page cache")

// speculator limits the speculations of one Database.
type speculator struct {
	permits   chan struct{}
	warmCount atomic.Int64
}

// IsPrefetchUseful reports whether the session's next transaction should be passed to PrefetchWrites.
func (s *Session) IsPrefetchUseful() bool {
	d := s.database
	if s.isReadOnly || d.store.IsHydrated() || d.speculator.warmCount.Load() >= maxWarmSpeculations {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closedError == nil && s.connection == nil && !s.transaction.isReadOnly && s.failure.kind == failureNone
}

// PrefetchWrites makes the pages present that statements will need. It changes neither the database nor the session.
// The caller must hold no core by ContinueBatch.
func (s *Session) PrefetchWrites(ctx context.Context, statements []*Statement) {
	statements = selectSpeculativeStatements(statements)
	if len(statements) == 0 {
		return
	}
	d := s.database
	timeout, _ := d.selectQueryTimeout(ctx)
	timeout /= speculationTimeoutDivisor
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !acquirePermit(waitContext, d.speculator.permits) {
		return
	}
	defer func() { <-d.speculator.permits }()
	session, err := d.OpenSession(ctx, false)
	if err != nil {
		return
	}
	defer session.Close()
	d.speculator.warmCount.Add(1)
	// The real run meets any error again.
	_ = session.runGuarded(WithQueryTimeout(ctx, min(timeout, maxSpeculationDuration)), EffectWrite,
		func(ctx context.Context) error { return session.speculate(ctx, statements) })
}

// selectSpeculativeStatements returns the queries and row changes up to the first statement that
// could change the schema or the connection. It returns none if they change no row.
func selectSpeculativeStatements(statements []*Statement) (selected []*Statement) {
	hasChange := false
	for _, statement := range statements {
		keyword, mode := parsePrefix(statement.SQL)
		effect := ClassifyStatement(statement.SQL)
		if effect != EffectRead && effect != EffectWrite && mode != beginReadOnly {
			continue // The speculation is one transaction.
		}
		isChange := effect == EffectWrite && (keyword == keywordChange || keyword == keywordWith)
		if !isChange && (effect != EffectRead || keyword == keywordExplain) || checkText(statement.SQL) != nil {
			break
		}
		selected, hasChange = append(selected, statement), hasChange || isChange
	}
	if !hasChange {
		return nil
	}
	return selected
}

func (s *Session) speculate(ctx context.Context, statements []*Statement) error {
	if err := (&execution{session: s}).connect(ctx); err != nil {
		return err
	}
	c := s.connection
	main := &c.files.main
	main.isSpeculative, main.discardedPages = true, nil
	// After an error of its file, SQLite may have rolled back by writing.
	wasRetired := c.isRetired
	c.isRetired = true
	if err := c.executeInternal("BEGIN"); err != nil {
		return err
	}
	for _, statement := range statements {
		if err := c.runSpeculatively(statement); err != nil {
			return err
		}
	}
	// A commit also writes what FTS5 has buffered, and the free pages that SQLite reuses without reading them.
	s.watchConnection(c)
	_, err := c.queryInternal("COMMIT")
	c.files.watchdog.finishWatch()
	if !errors.Is(err, sqlite3.IOERR) && err != nil || main.hasFailedRead || !c.sqlite.GetAutocommit() {
		return err
	}
	c.isRetired, main.isSpeculative = wasRetired, false
	if pages := slices.DeleteFunc(main.discardedPages, func(page uint32) bool {
		return !s.database.store.IsAbsent(page)
	}); len(pages) > 0 {
		s.database.speculator.warmCount.Store(0)
		s.releaseCPU()
		return s.database.store.PrefetchPages(ctx, pages)
	}
	return nil
}

func (c *connection) runSpeculatively(statement *Statement) error {
	keyword, _ := parsePrefix(statement.SQL)
	c.session.watchConnection(c)
	c.sqlite.SetInterrupt(&c.session.running)
	if _, err := c.prepare(statement.SQL, keyword, false); err != nil {
		return err
	}
	if err := c.current.bindArguments(statement); err != nil {
		return err
	}
	if err := c.run(nil); err != nil {
		return err
	}
	c.current.countRowsRead() // resets the counter of the cached statement
	c.releaseStatement()
	return nil
}

// discardWrite replaces WriteAt in a speculation, which can read no page afterwards.
func (f *mainFile) discardWrite(image []byte, offset int64) (int, error) {
	if f.isCacheValid = false; len(f.discardedPages)*f.pageSize >= maxDiscardedBytes {
		return 0, f.files.recordError(errSpeculationEnded)
	}
	f.discardedPages = append(f.discardedPages, uint32(offset/int64(f.pageSize))+1)
	return len(image), nil
}
