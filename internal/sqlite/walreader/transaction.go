package walreader

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// Transaction is one commit of the application.
type Transaction struct {
	// Pages ascends. It has every page that the commit wrote or added.
	Pages []uint32
	// The commit was made after NotBefore, and at or before NotAfter.
	NotBefore, NotAfter time.Time
	// Cursor is the state after the commit.
	Cursor Cursor
	// IsMerged is set if it stands for several commits, between which the states of the file are unknown.
	IsMerged bool
	frames   map[uint32]uint32
}

// ReadTransaction returns the commit after the cursor. The reader must not be caught up.
// The result is valid until Advance or Refresh.
func (r *Reader) ReadTransaction() (*Transaction, error) {
	const reusedPageCount = 256 // Clearing a map takes time in proportion to its largest size.
	next := &r.transaction
	if len(next.frames) > reusedPageCount || next.frames == nil {
		next.frames = map[uint32]uint32{}
	}
	clear(next.frames)
	next.Cursor = r.cursor
	cursor := &next.Cursor
	cursor.Stamp, next.IsMerged = r.stamp, false
	if err := r.readCommitFrames(next); err != nil {
		return nil, err
	}
	firstCommitFrame := cursor.Frame
	for ; cursor.Frame < r.mergedThroughFrame; next.IsMerged = true {
		if err := r.readCommitFrames(next); err != nil {
			return nil, err
		}
	}
	next.Pages = slices.DeleteFunc(slices.AppendSeq(next.Pages[:0], maps.Keys(next.frames)), func(page uint32) bool {
		return page == 0 || page > min(r.cursor.PageCount, cursor.PageCount)
	})
	slices.Sort(next.Pages)
	for page := r.cursor.PageCount; page < cursor.PageCount; page++ {
		next.Pages = append(next.Pages, page+1)
	}
	var isFound bool
	if next.NotBefore, next.NotAfter, isFound = r.timeline.findInterval(cursor.Salt, firstCommitFrame, cursor.Frame); !isFound {
		return nil, ErrBusy // A recovery has removed the commit.
	}
	return next, nil
}

// readCommitFrames adds the frames of one more commit to next.
func (r *Reader) readCommitFrames(next *Transaction) error {
	cursor := &next.Cursor
	for cursor.PageCount, cursor.IsCheckpointed = 0, false; cursor.PageCount == 0; {
		if cursor.Frame++; cursor.Frame > r.head.MaxFrame {
			return ErrBusy
		}
		frame, err := r.readCheckedFrame(cursor.Frame, r.head, &cursor.Checksum)
		if err != nil {
			return err
		}
		if next.frames[frame.GetPage()], cursor.PageCount = cursor.Frame, frame.GetPageCount(); frame.GetPage() == 1 {
			if cursor.IsFenced, err = inspectFirstPage(frame.GetImage()); err != nil {
				return err
			}
		}
	}
	return r.skipPadding(cursor)
}

// paddingStatus says what the repeated commit frames between the cursor and the head are.
type paddingStatus int

const (
	paddingUnknown paddingStatus = iota
	paddingPresent
	// paddingAbsent means that the commit counter has counted each, as a commit that changed nothing.
	paddingAbsent
)

// skipPadding moves cursor, which is at a commit frame, past the frames that pad it.
func (r *Reader) skipPadding(cursor *Cursor) error {
	for r.padding != paddingAbsent {
		if isRepeated, err := r.log.isRepetition(cursor.Frame+1, r.head); errors.Is(err, ErrBusy) {
			return r.checkTruncation(r.head)
		} else if !isRepeated {
			return err
		}
		if r.padding == paddingUnknown {
			distinctCount, repeatedCount, err := r.log.countCommits(r.cursor.Frame+1, r.head)
			if err != nil {
				return err
			}
			if r.padding = paddingPresent; distinctCount+repeatedCount <= r.minUnreadCount {
				r.padding = paddingAbsent
				return nil
			}
		}
		cursor.Frame++
		if _, err := r.readCheckedFrame(cursor.Frame, r.head, &cursor.Checksum); err != nil {
			return err
		}
	}
	return nil
}

// ReadNewPage fills image with page as transaction leaves it.
func (r *Reader) ReadNewPage(transaction *Transaction, page uint32, image []byte) error {
	number := transaction.frames[page]
	if number == 0 {
		return r.ReadPages(page, image)
	}
	if err := r.copyFrame(number, image); err != nil {
		return err
	}
	r.normalizePages(page, image)
	return nil
}

// Advance moves the cursor past transaction, which the caller has stored.
func (r *Reader) Advance(transaction *Transaction) {
	maps.Copy(r.lastFrames, transaction.frames)
	r.cursor, r.minUnreadCount = transaction.Cursor, max(r.minUnreadCount, 1)-1
	if r.cursor.Stamp = (Stamp{}); r.IsCaughtUp() {
		r.minUnreadCount = 0
		r.timeline.dropThrough(r.head)
	}
}

// ReadPages fills buffer, a whole number of pages, with the state at the cursor. It pins no snapshot: a page that
// a commit after the cursor has written may have any content. The next Refresh finds that commit.
func (r *Reader) ReadPages(firstPage uint32, buffer []byte) error {
	if len(buffer) > r.pageSize || r.cursor.IsCheckpointed || r.lastFrames[firstPage] == 0 {
		if err := r.readDatabasePages(firstPage, buffer); err != nil {
			return err
		}
	}
	for offset, page := 0, firstPage; offset < len(buffer) && !r.cursor.IsCheckpointed; offset, page = offset+r.pageSize, page+1 {
		if number := r.lastFrames[page]; number != 0 {
			if err := r.copyFrame(number, buffer[offset:][:r.pageSize]); err != nil {
				return err
			}
		}
	}
	r.normalizePages(firstPage, buffer)
	return nil
}

func (r *Reader) copyFrame(number uint32, image []byte) error {
	if r.log == nil {
		return ErrBusy
	}
	frame, err := r.log.readFrame(number, r.cursor.Salt)
	if errors.Is(err, ErrBusy) {
		return r.checkTruncation(r.head)
	} else if err == nil {
		copy(image, frame.GetImage())
	}
	return err
}

// normalizePages removes what a tenant never has: the fence, and the content of the lock-byte page.
func (r *Reader) normalizePages(firstPage uint32, buffer []byte) {
	if firstPage == 1 && buffer[writeVersionOffset] == fencedVersion {
		buffer[writeVersionOffset] = walVersion
	}
	if offset := lockPageOffset - int64(firstPage-1)*int64(r.pageSize); offset >= 0 && offset < int64(len(buffer)) {
		clear(buffer[offset:][:r.pageSize])
	}
}
