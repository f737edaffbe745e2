package logfile

import "bilberry.dev/bilberry/internal/base/vfs"

// EraseFrames gives each frame of the log file at path that isErased selects a payload of zeros. The other frames keep
// their bytes and offsets, also if the call is interrupted. It ends at the first frame whose size field is damaged.
// No Log may have the file open.
func EraseFrames(disk vfs.FS, path string, isErased func(payload []byte) bool) error {
	content, err := vfs.ReadFile(disk, path)
	if err != nil || len(content) < fileHeaderSize {
		return err
	}
	offset, _, err := decodeHeader(content[:fileHeaderSize], fileMagic)
	if err != nil {
		return err
	}
	frames := content[fileHeaderSize:]
	for size := measureFrame(frames); size > 0; size = measureFrame(frames) {
		if payload := frames[frameHeaderSize:size]; isErased(payload) {
			copy(frames, appendFrame(nil, offset, make([]byte, len(payload))))
		}
		frames, offset = frames[size:], offset+uint64(size)
	}
	return vfs.ReplaceFile(disk, path, func(file vfs.File) error {
		_, err := file.Write(content)
		return err
	})
}
