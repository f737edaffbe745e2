package walreader

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"

	"bilberry.dev/bilberry/internal/format/wal"
)

const windowBytes = 1 << 20

// logFile is an open -wal file. It stays readable after the application's last close has unlinked it.
type logFile struct {
	file     *os.File
	pageSize int
	// epoch is the fileEvents.walEpoch of the file.
	epoch uint64
	// isFinal is set once the file is unlinked and unused, so that its last commit is known.
	isFinal bool
	// header is that of the last read.
	header wal.Header
	// window holds committed frames from windowStart.
	window      []byte
	windowStart uint32
	single      []byte
}

func (l *logFile) getFrameSize() int { return wal.FrameHeaderSize + l.pageSize }

func (l *logFile) readHeader() (_ wal.Header, isValid bool, _ error) {
	var data [wal.HeaderSize]byte
	size, err := l.file.ReadAt(data[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return wal.Header{}, false, err
	}
	header, isValid := wal.DecodeHeader(data[:size])
	return header, isValid, nil
}

// readFrames fills buffer from the frame first. SQLite replaces the header before it overwrites a committed frame,
// so the frames belong to salt if the header still has it afterwards.
func (l *logFile) readFrames(buffer []byte, first uint32, salt uint64) error {
	if _, err := l.file.ReadAt(buffer, wal.GetFrameOffset(first, l.pageSize)); errors.Is(err, io.EOF) {
		return ErrBusy
	} else if err != nil {
		return err
	}
	header, isValid, err := l.readHeader()
	if err == nil && (!isValid || header.Salt != salt) {
		return ErrBusy
	}
	l.header = header
	return err
}

func (l *logFile) findInWindow(number uint32) wal.Frame {
	if offset := (int(number) - int(l.windowStart)) * l.getFrameSize(); offset >= 0 && offset < len(l.window) {
		return l.window[offset:][:l.getFrameSize()]
	}
	return nil
}

// readNextFrame reads ahead, at most to head's last frame. The result is valid until the next call.
func (l *logFile) readNextFrame(number uint32, head wal.IndexHeader) (wal.Frame, error) {
	if frame := l.findInWindow(number); frame != nil {
		return frame, nil
	}
	size := min(int(head.MaxFrame-number)+1, windowBytes/l.getFrameSize()) * l.getFrameSize()
	l.window, l.windowStart = slices.Grow(l.window[:0], size)[:size], number
	if err := l.readFrames(l.window, number, head.Salt); err != nil {
		l.window = l.window[:0]
		return nil, err
	}
	return l.findInWindow(number), nil
}

// readFrame does not read ahead. The result is valid until the next read.
func (l *logFile) readFrame(number uint32, salt uint64) (wal.Frame, error) {
	if frame := l.findInWindow(number); frame != nil {
		return frame, nil
	}
	l.single = slices.Grow(l.single[:0], l.getFrameSize())[:l.getFrameSize()]
	return l.single, l.readFrames(l.single, number, salt)
}

// recoverHead returns the header that SQLite's recovery would build: it ends at the last commit with valid checksums.
func (l *logFile) recoverHead() (head wal.IndexHeader, _ error) {
	header, isValid, err := l.readHeader()
	if err != nil || !isValid {
		return head, err
	}
	head = wal.IndexHeader{IsBigEndian: header.IsBigEndian, PageSize: header.PageSize, Salt: header.Salt}
	if header.PageSize != l.pageSize {
		return head, nil
	}
	err = l.visitValidFrames(header, head, func(number uint32, frame wal.Frame) bool {
		if frame.GetPageCount() != 0 {
			head.MaxFrame, head.PageCount, head.Checksum = number, frame.GetPageCount(), frame.GetChecksum()
		}
		return true
	})
	return head, err
}

// endsAt reports whether the file has the frames of head, and no valid one after them. With ignoresUncommitted
// those may belong to a transaction without a commit.
func (l *logFile) endsAt(head wal.IndexHeader, ignoresUncommitted bool) (bool, error) {
	header, isValid, err := l.readHeader()
	if err != nil || !isValid || head.MaxFrame > 0 && header.Salt != head.Salt {
		return head.MaxFrame == 0, err
	}
	isLast := true
	err = l.visitValidFrames(header, head, func(_ uint32, frame wal.Frame) bool {
		isLast = ignoresUncommitted && frame.GetPageCount() == 0
		return isLast
	})
	return isLast, err
}

// visitValidFrames passes visit the frames after head that a recovery accepts, until it returns false.
func (l *logFile) visitValidFrames(header wal.Header, head wal.IndexHeader, visit func(number uint32, frame wal.Frame) bool) error {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	checksum := head.Checksum
	if head.MaxFrame == 0 {
		checksum = header.Checksum
	}
	whole := wal.IndexHeader{Salt: header.Salt, MaxFrame: uint32(max(info.Size()-wal.HeaderSize, 0) / int64(l.getFrameSize()))}
	l.window = nil
	defer func() { l.window = nil }() // It may hold uncommitted frames.
	for number := head.MaxFrame + 1; number <= whole.MaxFrame; number++ {
		frame, err := l.readNextFrame(number, whole)
		if err != nil || !frame.IsValid(header, checksum) || !visit(number, frame) {
			return err
		}
		checksum = frame.GetChecksum()
	}
	return nil
}

// isRepetition reports whether the commit frame before number is repeated at number. Without powersafe overwrite,
// SQLite pads each synced commit to a sector boundary in that way.
func (l *logFile) isRepetition(number uint32, head wal.IndexHeader) (bool, error) {
	if number < 2 || number > head.MaxFrame {
		return false, nil
	}
	frame, err := l.readNextFrame(number, head)
	if err != nil || frame.GetPageCount() == 0 {
		return false, err
	}
	previous, err := l.readFrame(number-1, head.Salt)
	return err == nil && previous.GetPage() == frame.GetPage() && previous.GetPageCount() == frame.GetPageCount() &&
		bytes.Equal(previous.GetImage(), frame.GetImage()), err
}

// countCommits counts the commit frames of head from first, apart from those that repeat the previous one.
func (l *logFile) countCommits(first uint32, head wal.IndexHeader) (distinctCount, repeatedCount uint32, _ error) {
	for number := first; number <= head.MaxFrame; number++ {
		frame, err := l.readNextFrame(number, head)
		if err != nil {
			return 0, 0, err
		} else if frame.GetPageCount() == 0 {
			continue
		}
		if isRepeated, err := l.isRepetition(number, head); err != nil {
			return 0, 0, err
		} else if isRepeated {
			repeatedCount++
		} else {
			distinctCount++
		}
	}
	return distinctCount, repeatedCount, nil
}
