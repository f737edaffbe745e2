package litestream

import (
	"encoding/binary"
	"os"
	"time"
)

// The sizes and offsets of SQLite's WAL and WAL-index formats.
const (
	walHeaderBytes      = 32
	walFrameHeaderBytes = 24
	walIndexFrameOffset = 16
	walIndexSaltOffset  = 32
	walIndexHeaderBytes = 48
)

// database tracks the commits of one file.
type database struct {
	path      string
	positions positionTracker
	walIndex  *os.File
}

func (d *database) recordCommit() error {
	var header [walIndexHeaderBytes]byte
	if _, err := d.walIndex.ReadAt(header[:], 0); err != nil {
		return err
	}
	d.positions.recordCommit(walPosition{
		salt:       binary.BigEndian.Uint64(header[walIndexSaltOffset:]),
		frameCount: int64(binary.NativeEndian.Uint32(header[walIndexFrameOffset:])),
		time:       time.Now(),
	})
	return nil
}
