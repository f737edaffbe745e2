package litestream

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestUploadPublishesOnlyCapturedCommits(t *testing.T) {
	var tracker positionTracker
	tracker.recordCommit(walPosition{salt: 7, frameCount: 3, time: time.UnixMilli(1)})
	tracker.recordCommit(walPosition{salt: 7, frameCount: 6, time: time.UnixMilli(2)})
	tracker.recordCommit(walPosition{salt: 4, frameCount: 2, time: time.UnixMilli(9)})
	for index, end := range []walPosition{{7, 5, time.UnixMilli(3)}, {4, 1, time.UnixMilli(8)}, {4, 2, time.UnixMilli(9)}} {
		tracker.recordUpload(upload{end: end})
		assert.EqualValues(t, index+1, tracker.getState().publishedTxid)
	}
}

func buildChunkedHeader() []byte {
	header := append([]byte("LTX1"), make([]byte, 96)...)
	binary.BigEndian.PutUint32(header[8:], 4096)
	for offset, value := range map[int]uint64{32: 1234, 48: 32 + 2*4120, 56: 3 * 4120, 64: 77} {
		binary.BigEndian.PutUint64(header[offset:], value)
	}
	return append([]byte("1000\r\n"), header...)
}

func TestHeaderGivesEndOfCapturedRange(t *testing.T) {
	assert.Equal(t, walPosition{salt: 77, frameCount: 5, time: time.UnixMilli(1234)}, parseLTXHeader(buildChunkedHeader()))
}

func FuzzParseLTXHeader(f *testing.F) {
	f.Add(buildChunkedHeader())
	f.Add(buildChunkedHeader()[:50])
	f.Fuzz(func(t *testing.T, prefix []byte) {
		if position := parseLTXHeader(prefix); len(prefix) < ltxHeaderBytes {
			assert.Zero(t, position)
		}
	})
}
