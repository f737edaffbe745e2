package engine

import (
	"context"

	"github.com/ncruces/go-sqlite3/vfs"
)

func (s *Session) checkWritable() error {
	if s.isReadOnly || s.transaction.isReadOnly {
		return errReadOnly
	}
	return s.failure.checkWritable()
}

// admission is what the Gate has allowed the holder of the writer slot to do.
type admission uint8

const (
	admittedNothing admission = iota
	admittedDeletions
	admittedEverything
)

// classifyWrite returns the admission that sql needs if it writes. BEGIN
// changes nothing, and needs the lesser one so that deletions can follow it.
func classifyWrite(sql string, keyword keyword) admission {
	verb, _ := cutWord(skipSeparators(sql))
	if keyword == keywordWith {
		verb = findVerb(sql)
	}
	if keyword == keywordBegin || isWord(verb, "delete") || isWord(verb, "drop") ||
		keyword == keywordPragma && parsePragmaName(sql) == "incremental_vacuum" {
		return admittedDeletions
	}
	return admittedEverything
}

// admitStatement passes the gate unless the transaction is already admitted for the current statement.
func (s *Session) admitStatement(ctx context.Context) error {
	if s.admitted >= s.neededAdmission {
		return nil
	}
	s.releaseCPU()
	if err := s.database.options.Gate.AdmitWrite(ctx, s.neededAdmission == admittedDeletions); err != nil {
		return err
	}
	s.admitted = s.neededAdmission
	return nil
}

// acquireWriterSlot passes the gate and waits for the earlier writers.
func (s *Session) acquireWriterSlot(ctx context.Context) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	if err := s.admitStatement(ctx); err != nil || s.holdsWriterSlot {
		return err
	}
	s.releaseCPU()
	s.database.cpuShare.RecordLockRequest()
	wasFree := len(s.database.writerSlot) == 0
	if !acquirePermit(ctx, s.database.writerSlot) {
		return newError(CodeBusy, "database is locked: the write lock was not available within %s", s.queryTimeout)
	}
	if s.holdsWriterSlot = true; wasFree {
		s.database.cpuShare.GatherLockWaiters()
	} else {
		// The earlier writers may have filled the log.
		s.admitted = admittedNothing
		if err := s.admitStatement(ctx); err != nil {
			s.releaseWriterSlot()
			return err
		}
	}
	s.running.task.MarkLockHolder()
	return nil
}

func (s *Session) releaseWriterSlot() {
	s.admitted = admittedNothing
	if s.holdsWriterSlot {
		s.holdsWriterSlot = false
		<-s.database.writerSlot
	}
}

// lockForWrite starts the store's write transaction. If SQLite has not read
// yet, the view moves to the latest state; otherwise it must be the latest.
func (s *Session) lockForWrite(ctx context.Context) error {
	main, watchdog := &s.connection.files.main, &s.connection.files.watchdog
	watchdog.SetWaiting(true)
	defer watchdog.SetWaiting(false)
	var err error
	if main.transaction == nil {
		err = s.beginWrite(ctx, main)
	} else {
		err = s.admitStatement(ctx)
		s.transaction.hasRefusedWrite = err != nil
	}
	if err == nil {
		main.isDeleting = s.admitted == admittedDeletions
		main.transaction.SetDeleting(main.isDeleting)
	}
	return err
}

func (s *Session) beginWrite(ctx context.Context, main *mainFile) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	if s.maintenance != nil && s.maintenance.IsTrial {
		return main.beginTrial()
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
