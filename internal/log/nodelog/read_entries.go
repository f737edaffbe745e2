package nodelog

import (
	"fmt"

	"bilberry.dev/bilberry/internal/log/logfile"
)

const readBatchSize = 1 << 20

// ReadEntries yields the entries whose frames lie between the offsets from and
// to. read has the contract of logfile.Log.ReadFrames.
func ReadEntries(read func(from uint64, maxBytes int) ([]byte, error), from, to uint64) Entries {
	return func(yield func(Entry, error) bool) {
		var entry Entry
		var frames []byte
		for offset := from; offset < to; offset = entry.End {
			var err error
			if len(frames) == 0 {
				frames, err = read(offset, int(min(to-offset, readBatchSize)))
			}
			if err == nil {
				err = decodeFramedEntry(frames, offset, &entry)
			}
			if err != nil {
				yield(Entry{}, fmt.Errorf("read log entries from %d to %d: %w", from, to, err))
				return
			}
			frames = frames[entry.End-offset:]
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// decodeFramedEntry decodes the first frame of frames, which starts at offset.
func decodeFramedEntry(frames []byte, offset uint64, entry *Entry) error {
	payload, size, err := logfile.DecodeFrame(frames, offset)
	if err != nil {
		return err
	}
	if err := DecodeEntry(payload, entry); err != nil {
		return err
	}
	entry.Offset, entry.End = offset, offset+uint64(size)
	return nil
}
