package engine

import (
	"context"

	"github.com/ncruces/go-sqlite3/vfs"
)

func (s *Session) checkWritable() error {
	if s.isReadOnly || s.transaction.isReadOnly {
		return errReadOnly
	}
	return nil
}

// acquireWriterSlot passes the gate and waits for the earlier writers.
func (s *Session) acquireWriterSlot(ctx context.Context) error {
	if err := s.checkWritable(); err != nil || s.holdsWriterSlot {
		return err
	}
	s.releaseCPU()
	if err := s.database.options.Gate.AdmitWrite(ctx); err != nil {
		return err
	}
	if !acquirePermit(ctx, s.database.writerSlot) {
		return newError(CodeBusy, "database is locked: the write lock was not available within %s", s.queryTimeout)
	}
	s.holdsWriterSlot = true
	s.running.task.MarkLockHolder()
	return nil
}

func (s *Session) releaseWriterSlot() {
	if s.holdsWriterSlot {
		s.holdsWriterSlot = false
		<-s.database.writerSlot
	}
}

// lockForWrite starts the store's write transaction. If SQLite has not read
// yet, the view moves to the latest state; otherwise it must be the latest.
func (s *Session) lockForWrite(ctx context.Context) error {
	main := &s.connection.files.main
	if main.transaction != nil {
		return nil
	}
	if err := s.checkWritable(); err != nil {
		return err
	}
	if main.level != vfs.LOCK_NONE && main.isStale() {
		return errBusySnapshot // waiting cannot help
	}
	main.unpinView()
	if err := s.acquireWriterSlot(ctx); err != nil {
		return err
	}
	return main.beginWrite(ctx)
}
